#!/usr/bin/env bash
# Prints the directory of the jars for the current sources, and builds it if it does not exist.
# A build directory is never modified, so running nodes are unaffected by later builds.
set -euo pipefail

cd "$(dirname "$(readlink -f "$0")")/.."
builds_directory=$PWD/dist/builds

list_sources() {
  find mvnw .mvn scripts/find-jdk.sh pom.xml ./*/pom.xml ./*/src/main -type f -print0 | LC_ALL=C sort -z
}

remove_unused_builds() {
  local directory
  for directory in "$builds_directory"/*/; do
    [[ -d $directory ]] || continue
    # The pattern is read from a file so that grep's own command line does not match.
    grep -qsFf <(echo "$directory") /proc/[0-9]*/cmdline || rm -rf "$directory"
  done
}

source_hash=$(list_sources | xargs -0 sha256sum | sha256sum | cut -c1-16)
library_directory=$builds_directory/$source_hash
if [[ ! -d $library_directory ]]; then
  mkdir -p "$builds_directory"
  exec 9>"$builds_directory/lock"
  flock 9
fi
if [[ ! -d $library_directory ]]; then
  echo "Building Sablewire; the first build downloads its libraries and takes a few minutes..." >&2
  remove_unused_builds
  # A copy of the sources keeps stale classes and concurrent Maven runs out of the result.
  work_directory=$(mktemp -d)
  trap 'rm -rf "$work_directory"' EXIT
  list_sources | xargs -0 cp -p --parents -t "$work_directory"
  "$work_directory/mvnw" -B -q -T1C -f "$work_directory" -Dquick -DskipTests -pl benchmarks -am package \
    org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath \
    -DincludeScope=runtime -Dmdep.outputFile=target/classpath >&2 9>&-
  mkdir "$library_directory.partial"
  tr : '\0' <"$work_directory/benchmarks/target/classpath" | xargs -0 cp -t "$library_directory.partial"
  cp "$work_directory"/benchmarks/target/*.jar "$library_directory.partial"
  mv "$library_directory.partial" "$library_directory"
fi
echo "$library_directory"
