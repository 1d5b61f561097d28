#!/usr/bin/env bash
# Usage: test-upgrade.sh OLD_HOME DIRECTORY [FLAG_OF_DEPLOY_GENERATE...]
# Starts a TLS deployment of the release or checkout OLD_HOME on three loopback addresses, and upgrades
# it to this one under load, as docs/deployment.md describes. Prints the longest write of each step,
# and fails unless every edge node then serves every saved write. DIRECTORY is new, and keeps the logs.
# One of the edited zones has LARGE_RECORD_COUNT (default: 200000) records. It is exported before and
# after the upgrade, and then replaced.
set -euo pipefail

old_command=$(realpath "${1:?Expected OLD_HOME}")/bin/sablewire
new_command=$(dirname "$(dirname "$(readlink -f "$0")")")/bin/sablewire
directory=$(realpath -m "${2:?Expected DIRECTORY}")
hosts=(127.0.0.2 127.0.0.3 127.0.0.4)
large_zone=upgrade-1.test
large_record_count=${LARGE_RECORD_COUNT:-200000}
# A connection to any loopback address comes from 127.0.0.1, which is in no peer's certificate.
generate_arguments=(deploy generate --set api:default-nameservers=ns.host.test --hosts hosts.txt --output "$directory"
  --set coordinator:experimental-peer-skip-client-san-verification=true "${@:3}")

# Arguments: a command that lacks only its --dir.
run_on_all_hosts() {
  printf '%s\0' "${hosts[@]/#/--dir=hosts/}" | timeout 600 xargs -0 -P0 -n1 "$@"
}

# Arguments: the step's name, and a role or a node's name for each host.
upgrade_one_at_a_time() {
  echo "$1" >step
  local nodes=("${@:2}") index
  for index in "${!hosts[@]}"; do
    "$old_command" deploy stop "${nodes[index]:-$1}" --dir "hosts/${hosts[index]}"
    "$new_command" deploy start "${nodes[index]:-$1}" --wait --dir "hosts/${hosts[index]}"
  done
}

# Arguments: the release's command, and the address of every record.
import_large_zone() {
  seq -f "host-%.0f 60 A $2" "$large_record_count" >large.zone
  "$1" zones import $large_zone large.zone --allow-mass-deletion --timeout 600 --dir .
}

# Arguments: the release's command. Omits the names that write_names adds.
export_large_zone() {
  "$1" zones export $large_zone --dir . | grep '^host-' | sort
}

# Adds names to zone $1, and prints "NAME MILLISECONDS STEP" for each saved one.
write_names() {
  local zone_id index=0 attempt=0 start_micros
  zone_id=$(jq -r .id "$1.json")
  while [[ ! -e stop ]]; do
    start_micros=${EPOCHREALTIME/[.,]/}
    name=name-$((++index)).$1
    until curl "${curl_options[@]}" -m 2 -o /dev/null -X PATCH "${api_urls[attempt % 3]}/v1/zones/$zone_id/rrsets" \
      --json "{\"rrsets\": [{\"name\": \"$name\", \"type\": \"A\", \"ttl\": 60, \"records\": [\"192.0.2.1\"]}]}"; do
      [[ ! -e stop ]] || return 1
      ((++attempt))
      sleep 0.05
    done
    echo "$name $(((${EPOCHREALTIME/[.,]/} - start_micros) / 1000)) $(<step)"
    sleep 0.1
  done
}

mkdir "$directory"
cd "$directory"
for role in database coordinator log api builder edge relay; do
  printf "$role %s\n" "${hosts[@]}"
done >hosts.txt
"$new_command" --version >/dev/null
"$old_command" "${generate_arguments[@]}"
trap 'touch stop; run_on_all_hosts "$new_command" deploy stop' EXIT
run_on_all_hosts "$old_command" deploy start --bootstrap --wait

mapfile -t api_urls < <(jq -r '.api_urls[]' cluster.json)
curl_options=(-sf --cacert "$(jq -r .tls_ca cluster.json)" --oauth2-bearer "$(jq -r .operator_token cluster.json)")
for zone in upgrade-{1..4}.test; do
  "$old_command" zones create "$zone" --account upgrade --status active --json --dir . >"$zone.json"
done
import_large_zone "$old_command" 192.0.2.2
export_large_zone "$old_command" >large.export
(($(wc -l <large.export) == large_record_count))
echo before >step
writer_pids=()
for zone in upgrade-{1..4}.test; do
  write_names "$zone" >>writes.txt &
  writer_pids+=($!)
done
sleep 20

"$new_command" "${generate_arguments[@]}"
upgrade_one_at_a_time root edge-{1..3}
upgrade_one_at_a_time relay edge-{4..6}
upgrade_one_at_a_time api
for role in builder database; do
  echo $role >step
  run_on_all_hosts "$old_command" deploy stop $role
  run_on_all_hosts "$new_command" deploy start $role --wait
done
for role in coordinator log; do
  upgrade_one_at_a_time $role
done
sleep 10
touch stop
for pid in "${writer_pids[@]}"; do
  wait "$pid"
done

awk 'NF == 3 { count[$3]++; if ($2 > longest[$3]) longest[$3] = $2 }
  END { for (step in count) print "step=" step, "write_count=" count[step], "longest_millis=" longest[step] }' writes.txt
sleep 5
"$new_command" verify --dir .
saved_count=$(wc -l <writes.txt)
for address in $(jq -r '.nodes[].dns_address // empty' cluster.json); do
  served_count=$(awk -v server="@${address%:*} -p ${address#*:}" '{ print server, $1 }' writes.txt |
    dig +short -f - | grep -cxF 192.0.2.1)
  echo "edge=$address saved_count=$saved_count served_count=$served_count"
  ((served_count == saved_count))
done

export_large_zone "$new_command" | cmp - large.export
import_large_zone "$new_command" 192.0.2.3
"$new_command" verify --dir .
