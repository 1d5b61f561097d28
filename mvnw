#!/usr/bin/env bash
# Maven wrapper: runs the Maven version in .mvn/wrapper/maven-wrapper.properties on JDK 25.
# The installed Maven downloads it by coordinates, so mirrors in settings.xml apply.
set -euo pipefail

project_directory=$(dirname "$(readlink -f "$0")")
JAVA_HOME=$("$project_directory/scripts/find-jdk.sh")
export JAVA_HOME
version=$(sed -n 's/^mavenVersion=//p' "$project_directory/.mvn/wrapper/maven-wrapper.properties")
cache_directory=${MAVEN_USER_HOME:-$HOME/.m2}/wrapper/dists
maven_home=$cache_directory/apache-maven-$version

if [[ ! -x $maven_home/bin/mvn ]]; then
  if ! command -v mvn >/dev/null; then
    echo "Maven is not installed. Install any Maven 3 (Debian: apt-get install maven)." >&2
    exit 1
  fi
  mkdir -p "$cache_directory"
  download_directory=$(mktemp -d -p "$cache_directory")
  (
    cd "$download_directory"
    MAVEN_OPTS="${MAVEN_OPTS:-} --sun-misc-unsafe-memory-access=allow" \
      mvn -B -q "-Duser.home=$HOME" org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy \
      -Dartifact="org.apache.maven:apache-maven:$version:zip:bin" -DoutputDirectory=.
    "$JAVA_HOME/bin/jar" xf "apache-maven-$version-bin.zip"
    chmod +x "apache-maven-$version/bin/mvn"
    mv -T "apache-maven-$version" "$maven_home" || [[ -x $maven_home/bin/mvn ]]
  ) >&2
  rm -rf "$download_directory"
fi
# Java takes user.home from the password database, where a service account may have none.
exec "$maven_home/bin/mvn" "-Duser.home=$HOME" "$@"
