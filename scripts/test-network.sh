#!/usr/bin/env bash
# A private network on one machine, for partitions between the nodes of a local cluster.
#
#   test-network.sh run COMMAND...           runs COMMAND on the router of a new network
# Within that command:
#   test-network.sh exec ADDRESS COMMAND...  runs COMMAND on a host, which its first use creates
#   test-network.sh cut FROM TO [FROM TO]... silently drops the packets from FROM to TO
#   test-network.sh heal                     removes all cuts
#
# Hosts are network namespaces with addresses in 127.1.0.0/16, and the router is 127.0.0.1.
# Nothing outside them is reachable or changed. Needs iproute2, and root or user namespaces.
set -euo pipefail
PATH=$PATH:/usr/sbin:/sbin

router_address=127.1.255.254
sink_table=9

write_setting() {
  echo "$2" >"/proc/sys/net/ipv4/$1"
}

# Only 127.0.0.1 stays local, and the rest of 127.0.0.0/8 is routed.
configure_namespace() {
  for devices in all default; do
    write_setting "conf/$devices/route_localnet" 1
    write_setting "conf/$devices/rp_filter" 0
  done
  ip link set lo up
  ip address del 127.0.0.1/8 dev lo
  ip address add 127.0.0.1/32 dev lo
}

configure_router() {
  configure_namespace
  write_setting ip_forward 1
  # The launcher tests a node's ports by binding them.
  write_setting ip_nonlocal_bind 1
  # A blackhole route would fail the router's own sockets at once, so cuts lead to a dead link.
  ip -batch - <<END
address add $router_address/32 scope global dev lo
link add sink arp off type veth peer name sink-end
link set sink up
link set sink-end up
route add default dev sink table $sink_table
rule add priority 100 lookup local
rule del priority 0
END
}

create_host() {
  # Without ARP, whose retries would outlast a cut. Both ends then need one MAC address.
  local address=$1 device=h$1 link_options="address 02:00:00:00:00:01 arp off"
  touch "$SABLEWIRE_TEST_NETWORK/$address"
  unshare "--net=$SABLEWIRE_TEST_NETWORK/$address" "$0" configure-namespace
  ip -batch - <<END
link add $device $link_options type veth peer name eth0 $link_options netns $SABLEWIRE_TEST_NETWORK/$address
link set $device up
route add $address dev $device src $router_address
END
  nsenter "--net=$SABLEWIRE_TEST_NETWORK/$address" ip -batch - <<END
address add $address/32 scope global dev eth0
link set eth0 up
route add 127.1.0.0/16 dev eth0
END
}

if [[ ${1:-} == run ]]; then
  namespace_options=(--net --mount)
  ((EUID == 0)) || namespace_options+=(--map-current-user --keep-caps)
  # Only a mount point: each network has its own file system of namespaces there.
  export SABLEWIRE_TEST_NETWORK=${TMPDIR:-/tmp}/sablewire-network-$EUID
  mkdir -p "$SABLEWIRE_TEST_NETWORK"
  exec unshare "${namespace_options[@]}" "$0" enter-router "${@:2}"
fi
: "${SABLEWIRE_TEST_NETWORK:?is not set: use this within \"$0 run COMMAND\"}"

case ${1:-} in
  enter-router)
    mount -t tmpfs hosts "$SABLEWIRE_TEST_NETWORK"
    configure_router
    exec "${@:2}"
    ;;
  configure-namespace) configure_namespace ;;
  exec)
    if [[ ! -e $SABLEWIRE_TEST_NETWORK/$2 ]]; then
      create_host "$2"
    fi
    exec nsenter "--net=$SABLEWIRE_TEST_NETWORK/$2" "${@:3}"
    ;;
  cut)
    # Adding a rule twice is an error.
    comm -23 <(printf "from %s to %s lookup $sink_table\n" "${@:2}" | sort -u) \
      <(ip rule show table $sink_table | cut -f2 | sort) | sed 's/^/rule add priority 10 /' | ip -batch -
    ;;
  heal) ip rule flush table $sink_table ;;
  *) echo "Expected run, exec, cut or heal, got '${1:-}'" >&2 && exit 2 ;;
esac
