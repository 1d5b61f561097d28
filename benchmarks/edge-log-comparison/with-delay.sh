#!/usr/bin/env bash
# Usage: with-delay.sh ROUND_TRIP_MICROSECONDS COMMAND...
# Runs COMMAND in a new network namespace in which loopback TCP has that round trip.
set -euo pipefail
[[ ${IS_IN_NAMESPACE:-} ]] || IS_IN_NAMESPACE=1 exec unshare --net "$0" "$@"
ip link set lo up
if (($1 > 0)); then
  ip tuntap add delay0 mode tun
  ip link set delay0 mtu 60000 txqueuelen 20000 up
  "$(dirname "$0")/delay" delay0 $(($1 / 2)) &
  trap "kill $!" EXIT
  for setting in route_localnet=1 accept_local=1 rp_filter=0; do
    sysctl -qw "net.ipv4.conf.all.$setting" "net.ipv4.conf.delay0.$setting"
  done
  ip route add default dev delay0 src 127.0.0.1 table 100
  ip rule add priority 10 iif lo ipproto tcp lookup 100
  ip rule add priority 20 lookup local
  ip rule del priority 0
fi
"${@:2}"
