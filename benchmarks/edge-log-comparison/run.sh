#!/usr/bin/env bash
# Compares edge-log designs for journal/edge-log-designs.md, on three brokers with TLS. Needs root.
#   run.sh build
#   run.sh ROUND_TRIP_MICROSECONDS DESIGN,... SCENARIO,...      (see LogComparison.java)
# UNPATCHED=1 runs Kafka's own main class.
set -euo pipefail
script=$(readlink -f "$0")
cd "$(dirname "$script")"
java_home=$(../../scripts/find-jdk.sh)
class_path="$PWD/target/classes:$(../../scripts/build.sh)/*:$PWD/target/ratis/*"
if [[ $1 == build ]]; then
  ../../mvnw -B -q -f . org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies
  mkdir -p target/ratis
  mv target/dependency/ratis-* target/ratis
  "$java_home/bin/javac" -proc:none -nowarn -d target/classes -cp "$class_path:target/dependency/*" src/main/java/io/sablewire/*/*.java
  gcc -O2 -o target/delay delay.c
  cp with-delay.sh target
  exit
fi
[[ ${IS_IN_NAMESPACE:-} ]] || exec target/with-delay.sh "$1" "$script" "$@"

directory=$(mktemp -d)
host_directory=$directory/generated/hosts/127.0.0.1
printf '%s 127.0.0.1\n' log log log api builder database edge >"$directory/hosts.txt"
# JVMs end idle compiler threads by default, whose CPU time could then not be subtracted.
export JAVA_TOOL_OPTIONS=-XX:-UseDynamicNumberOfCompilerThreads
sablewire() { ../../bin/sablewire deploy "$@" >>"$directory/deploy.log" 2>&1; }
sablewire generate --hosts "$directory/hosts.txt" --output "$directory/generated" --base-port 22000
BROKER_PIDS=
trap 'kill -9 $BROKER_PIDS 2>/dev/null || true; [[ ${KEEP_DATA:-} ]] || rm -rf "$directory"' EXIT
sablewire start --dir "$host_directory" --bootstrap --wait log
list_pids() { ../../bin/sablewire deploy status --dir "$host_directory" log 2>/dev/null | sed 's/.*pid=//' || true; }
BROKER_PIDS=$(list_pids)
if [[ ${UNPATCHED:-} ]]; then
  sablewire stop --dir "$host_directory" log
  BROKER_PIDS=
  for broker_script in "$host_directory"/run/log-*.sh; do
    sed -i -E 's/io\.sablewire[a-z.]*\.KafkaBroker/kafka.Kafka/; /kafka\.Kafka/s/ [^ ]*topics[^ ]*//' "$broker_script"
    bash "$broker_script" >"$broker_script.log" 2>&1 &
    BROKER_PIDS+=" $!"
  done
fi
export BROKER_PIDS KAFKA_BOOTSTRAP=127.0.0.1:22000,127.0.0.1:22002,127.0.0.1:22004
export JRAFT_CLASS_PATH="$PWD/target/classes:$PWD/target/dependency/*" SABLEWIRE_LOG_LEVEL=ERROR
export WINDOW_SECONDS=${WINDOW_SECONDS:-3} WARM_UP_SECONDS=${WARM_UP_SECONDS:-30}
"$java_home/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -XX:+UseZGC -Xms4g -Xmx4g \
  -XX:ConcGCThreads=2 -cp "$class_path" io.sablewire.store.LogComparison "$directory" "$host_directory/nodes/log-1" "$2" "$3" 2>"$directory/error.log" ||
  tail -20 "$directory/error.log"
