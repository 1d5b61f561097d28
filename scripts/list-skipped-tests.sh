#!/usr/bin/env bash
# Prints the number of skipped tests of the last run for each test class and reason.
set -euo pipefail
cd "$(dirname "$(readlink -f "$0")")/.."

find ./*/target -path '*/surefire-reports/TEST-*.xml' -exec awk '
  /<testcase / { class = $0; sub(/.* classname="/, "", class); sub(/".*/, "", class) }
  /<skipped/ { sub(/.*(Assumption failed: |<skipped)/, ""); print "skipped in " class ": " $0 }
' {} + | sort | uniq -c
