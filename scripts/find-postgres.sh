#!/usr/bin/env bash
# Prints the directory of the PostgreSQL server programs (15 or later), and installs them if needed.
set -euo pipefail

find_postgres() {
  local directory major_version
  for directory in "${POSTGRES_BIN:-}" /usr/lib/postgresql/*/bin /usr/pgsql-*/bin \
    "$(dirname "$(readlink -f "$(command -v initdb || echo /nonexistent)")")"; do
    [[ -x $directory/initdb && -x $directory/postgres ]] || continue
    major_version=$("$directory/postgres" --version | sed -E 's/[^0-9]*([0-9]+).*/\1/')
    if ((major_version >= 15)); then
      echo "$directory"
      return 0
    fi
  done
  return 1
}

find_postgres && exit 0
"$(dirname "$0")/install-packages.sh" postgresql && find_postgres && exit 0
echo "No PostgreSQL 15 or later was found. Install it, or set POSTGRES_BIN to its bin directory." >&2
exit 1
