#!/usr/bin/env bash
# Usage: bench-hosts.sh HOST...
# Prints the host list of a scale-out benchmark: 3 brokers and 3 root edge nodes, then for each
# further 5 hosts an API node, a builder and one shard of 3 database nodes.
set -euo pipefail

if (($# < 11 || ($# - 6) % 5 != 0)); then
  echo "Expected 6 hosts and 5 for each shard, got $#." >&2
  exit 2
fi
printf 'log %s\n' "${@:1:3}"
printf 'coordinator %s\n' "${@:1:3}"
printf 'edge %s\n' "${@:4:3}"
shift 6
for ((shard = 0; $# > 0; shard++)); do
  printf 'api %s\nbuilder %s\n' "$1" "$2"
  printf "database %s shard=$shard\n" "${@:3:3}"
  shift 5
done
