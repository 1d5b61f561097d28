#!/usr/bin/env bash
# Usage: create-class-archive.sh [FLAG_OF_LOCAL_UP...]
# Writes lib/classes.jsa of an unpacked release, with which its JVMs start sooner (journal/recovery.md).
# The archive fits only this build of the JDK. Unless lib/classes.list exists, a temporary cluster
# first records which classes the nodes load.
set -euo pipefail

home_directory=$(dirname "$(dirname "$(readlink -f "$0")")")
cd "$home_directory/lib"
# The order of the class path must be that of bin/sablewire.
LC_ALL=C
jars=("$PWD"/*.jar)

record_classes() (
  work_directory=$(mktemp -d)
  chmod 755 "$work_directory"
  export SABLEWIRE_DIR=$work_directory/cluster
  export SABLEWIRE_JAVA_OPTIONS=-XX:DumpLoadedClassList=$work_directory/%p.list
  trap '../bin/sablewire local down; rm -rf "$work_directory"' EXIT
  ../bin/sablewire local up --small --tls --brokers 3 --edges 3 --root-edges 2 "$@" \
    --java-option={api,builder,edge,log}:"$SABLEWIRE_JAVA_OPTIONS"
  ../bin/sablewire zones create classes.test --account classes --status active --dir "$SABLEWIRE_DIR"
  ../bin/sablewire records set classes.test www A 192.0.2.1 --wait --dir "$SABLEWIRE_DIR"
  ../bin/sablewire local down
  # Ids are local to one list, and a killed process leaves a partial last line.
  sed -s '$d; / source: /d; s/ id: .*//' "$work_directory"/*.list | awk '!seen[$0]++' >classes.list
)

[[ -f classes.list ]] || record_classes "$@" >&2
"$(../scripts/find-jdk.sh)/bin/java" --enable-native-access=ALL-UNNAMED -Xmx1g -Xshare:dump -Xlog:all=error \
  -XX:SharedClassListFile=classes.list -XX:SharedArchiveFile=classes.partial -cp "$(IFS=: && echo "${jars[*]}")" >&2
sync classes.partial
mv -f classes.partial classes.jsa
