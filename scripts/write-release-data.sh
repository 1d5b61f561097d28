#!/usr/bin/env bash
# Usage: write-release-data.sh NAME [BASE_PORT]
# Saves the data of a small cluster of this version, which ReleaseTest opens in every later version.
# Run it once for each release. The database is dumped, so that any PostgreSQL version can load it.
set -euo pipefail
cd "$(dirname "$(readlink -f "$0")")/.."

sablewire=$PWD/bin/sablewire
archive=$PWD/system-tests/src/test/resources/release-data/${1:?Give the name of the release}.tar.gz
postgres_directory=$(scripts/find-postgres.sh)
work_directory=$(mktemp -d)
export SABLEWIRE_DIR=$work_directory/cluster
trap '"$sablewire" local down; rm -rf "$work_directory"' EXIT
cd "$work_directory"

"$sablewire" local up --small --base-port "${2:-8000}"
cat >zone.txt <<'ZONE'
$TTL 30
@ MX 10 mail
mail AAAA 2001:db8::1
*.wild TXT "wildcard"
alias CNAME www
child NS ns.child
ns.child A 192.0.2.53
ZONE
for domain in release.test deleted.test; do
  "$sablewire" zones create "$domain" --account customer --status active
  "$sablewire" zones import "$domain" zone.txt
done
"$sablewire" zones delete deleted.test --yes --wait
"$sablewire" settings set release.test min_ttl=120
"$sablewire" records set release.test www.release.test A 192.0.2.1 --ttl 30 --wait
"$sablewire" tokens create customer --json >token.json
"$sablewire" tokens create customer --read-only --json >read-only-token.json
"$sablewire" tokens create customer --json >revoked-token.json
"$sablewire" tsig-keys create customer --json >tsig-token.json
"$sablewire" backup backup
"$sablewire" tokens revoke customer "$(jq -r .id revoked-token.json)"
"$sablewire" verify

"$sablewire" local stop builder-1
"$sablewire" records set release.test unbuilt.release.test A 192.0.2.2
database_url=$(grep -o 'postgresql://[^"]*' cluster/cluster.json)
# Newer pg_dump versions add psql commands that older psql versions refuse.
"$postgres_directory/pg_dump" --no-privileges --dbname "$database_url" |
  grep -vE '^\\(un)?restrict ' >database.sql
"$sablewire" local down

mv cluster/nodes/edge-1/data edge-1
mv cluster/nodes/log-1/data log-1
# Kafka rebuilds its indexes, and RocksDB's diagnostic files name this machine's paths.
find log-1 edge-1 \( -name '*index' -o -name 'LOG*' -o -name 'OPTIONS-*' \) -delete
mkdir -p "$(dirname "$archive")"
tar --owner=0 --group=0 -czf "$archive" -C cluster layout.json -C .. ./*token.json backup database.sql edge-1 log-1
echo "Wrote $archive"
