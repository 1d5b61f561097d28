#!/usr/bin/env bash
# Prints the home directory of a JDK 25 or later.
set -euo pipefail

path_javac=$(readlink -f "$(command -v javac || echo /nonexistent)")
for home in "${JAVA_HOME:-}" "${path_javac%/bin/javac}" /usr/lib/jvm/* /opt/*jdk* "$HOME"/.sdkman/candidates/java/*; do
  [[ -x $home/bin/javac && -f $home/release ]] || continue
  major_version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$home/release")
  if ((${major_version:-0} >= 25)); then
    echo "$home"
    exit 0
  fi
done
echo "No JDK 25 or later was found. Install one, or set JAVA_HOME to it." >&2
exit 1
