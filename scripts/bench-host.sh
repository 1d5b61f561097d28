#!/usr/bin/env bash
# Runs on one host of a benchmark deployment. DIR is the host's directory.
#   bench-host.sh start DIR HOST [ARGUMENT...]  starts the probe and runs 'deploy start ARGUMENT...'
#   bench-host.sh stop DIR                      stops the probe and the nodes
#   bench-host.sh signal DIR KILL|STOP|CONT     sends the signal to every process of the nodes
#   bench-host.sh cut DIR PEER...               drops the packets to each PEER; needs root
#   bench-host.sh heal DIR                      ends all cuts
# The probe listens on PROBE_PORT, by default 7000.
set -euo pipefail

if (($# < 2)); then
  sed -n '2,8s/^# //p' "$0" >&2
  exit 2
fi
sablewire=$(dirname "$(readlink -f "$0")")/../bin/sablewire
action=$1
directory=$(realpath "$2")
shift 2

stop_probe() {
  local pid
  pid=$(cat "$directory/probe.pid" 2>/dev/null) || return 0
  if grep -qs probe "/proc/$pid/cmdline"; then
    kill "$pid"
    tail --pid="$pid" --sleep-interval=0.1 -f /dev/null
  fi
}

# PostgreSQL's backends name the node's directory only as their working directory.
list_node_pids() {
  local process
  for process in /proc/[0-9]*; do
    if [[ "$(readlink "$process/cwd") $(tr '\0' ' ' <"$process/cmdline")" == *"$directory/nodes/"* ]]; then
      echo "${process#/proc/}"
    fi
  done 2>/dev/null
}

case $action in
  start)
    stop_probe
    SABLEWIRE_JAVA_OPTIONS="-Xmx128m -XX:TieredStopAtLevel=1" "$sablewire" bench probe --dir "$directory" \
      --listen "$1:${PROBE_PORT:-7000}" >"$directory/probe.log" 2>&1 &
    echo $! >"$directory/probe.pid"
    "$sablewire" deploy start --dir "$directory" "${@:2}"
    ;;
  stop)
    stop_probe
    "$sablewire" deploy stop --dir "$directory"
    ;;
  signal)
    for pid in $(list_node_pids); do
      # A process may end after the listing, for example with its parent.
      if ! error=$(kill -s "$1" "$pid" 2>&1) && [[ -d /proc/$pid ]]; then
        echo "$error" >&2
        exit 1
      fi
    done
    ;;
  cut)
    nft add table inet sablewire
    nft add chain inet sablewire output '{ type filter hook output priority 0; }'
    for peer in "$@"; do
      nft add rule inet sablewire output ip daddr "$peer" drop
    done
    ;;
  heal)
    nft delete table inet sablewire
    ;;
  *)
    echo "Unknown action '$action'; expected start, stop, signal, cut or heal." >&2
    exit 2
    ;;
esac
