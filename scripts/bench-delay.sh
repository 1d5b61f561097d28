#!/usr/bin/env bash
# Runs 'bench steady' on a temporary cluster on this machine, whose nodes are a round trip apart.
#
#   bench-delay.sh sites|hosts ROUND_TRIP_MILLIS [FLAG of 'local up']...
#
# With 'sites', node N of each role is in site N, and only packets between sites are delayed. With
# 'hosts', all packets between nodes are. The benchmark's own packets never are.
# Needs root, /dev/net/tun, a C compiler and jq. Run 'local up' once before, for its downloads.
set -euo pipefail
PATH=$PATH:/usr/sbin:/sbin
scripts_directory=$(dirname "$(readlink -f "$0")")
sablewire=$scripts_directory/../bin/sablewire
delay_table=20

if [[ ! ${1:-} =~ ^(sites|hosts)$ || ! ${2:-} =~ ^[0-9]+$ ]]; then
  echo "Usage: $0 sites|hosts ROUND_TRIP_MILLIS [FLAG]..." >&2 && exit 2
fi
[[ ${SABLEWIRE_TEST_NETWORK:-} ]] || exec "$scripts_directory/test-network.sh" run "$0" "$@"

work_directory=$(mktemp -d)
chmod 755 "$work_directory"
cluster_directory=$work_directory/cluster
remove_cluster() {
  ip rule flush table $delay_table
  jobs -p | xargs -r kill
  "$sablewire" local down --dir "$cluster_directory" >/dev/null
  rm -rf "$work_directory"
}
trap remove_cluster EXIT

cc -O2 -o "$work_directory/delay-packets" "$scripts_directory/delay-packets.c"
"$sablewire" local up --dir "$cluster_directory" --apis 3 --builders 3 "${@:3}" >&2
"$sablewire" bench seed --cluster "$cluster_directory/cluster.json" --zones 5k >&2

ip tuntap add delay mode tun
ip link set delay txqueuelen 20000 up
"$work_directory/delay-packets" delay $(($2 * 500)) &
ip route add default dev delay table $delay_table
jq -r --arg layout "$1" --arg table $delay_table '.nodes as $nodes | $nodes[] as $from | $nodes[]
  | select(if $layout == "sites" then .number != $from.number else .host != $from.host end)
  | "rule add priority 50 iif h\($from.host) to \(.host) lookup \($table)"' \
  "$cluster_directory/layout.json" | ip -batch -

"$sablewire" bench steady --cluster "$cluster_directory/cluster.json" --zones 5k --timed-rate 30 \
  --connections 4096 --warmup 40 --duration 15
