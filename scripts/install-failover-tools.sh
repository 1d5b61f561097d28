#!/usr/bin/env bash
# Unpacks Debian's etcd into the tools directory, and prints that directory.
# Unpacking needs no root, starts no system service, and lets a release archive carry the result.
set -euo pipefail

home_directory=$(dirname "$(dirname "$(readlink -f "$0")")")
tools_directory=$home_directory/dist/tools
# A release below /opt is read-only for the user that runs it.
if [[ ! -d $tools_directory && ! -w $home_directory ]]; then
  tools_directory=${XDG_CACHE_HOME:-$HOME/.cache}/sablewire/tools
fi
tools_directory=${SABLEWIRE_TOOLS:-$tools_directory}

if [[ ! -d $tools_directory ]]; then
  if ! command -v apt-get >/dev/null; then
    echo "Database failover needs apt-get, or SABLEWIRE_TOOLS set to a" \
      "directory with usr/bin/etcd. 'local up --small' needs neither." >&2
    exit 1
  fi
  echo "Downloading etcd..." >&2
  mkdir -p "$(dirname "$tools_directory")"
  work_directory=$(mktemp -d -p "$(dirname "$tools_directory")")
  trap 'rm -rf "$work_directory"' EXIT
  (
    cd "$work_directory"
    apt_options=(-qq -o "APT::Sandbox::User=$(id -un)")
    if ! apt-get "${apt_options[@]}" download etcd-server 2>/dev/null; then
      # The system's package lists are missing or stale, and only root may update them.
      mkdir -p lists/partial cache
      apt_options+=(-o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache")
      apt-get "${apt_options[@]}" update
      apt-get "${apt_options[@]}" download etcd-server
    fi
    dpkg-deb -x ./*.deb root
    mv -T root "$tools_directory" || [[ -d $tools_directory ]]
  ) >&2
fi
echo "$tools_directory"
