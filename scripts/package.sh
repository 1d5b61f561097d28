#!/usr/bin/env bash
# Usage: package.sh [--with-failover-tools] [--with-class-archive] [OUTPUT_DIRECTORY]
# Writes the release as a directory and as an archive, by default into dist/, and prints the archive.
# --with-failover-tools adds Debian's etcd, for hosts that reach no package registry.
# --with-class-archive shortens each node's start (journal/recovery.md). It is off by default because it
# runs a cluster on port 8000 and adds 140 MB; use it for production.
set -euo pipefail

project_directory=$(dirname "$(dirname "$(readlink -f "$0")")")
tools_directory=
has_class_archive=false
while [[ ${1:-} == --* ]]; do
  case $1 in
    --with-failover-tools) tools_directory=$("$project_directory/scripts/install-failover-tools.sh") ;;
    --with-class-archive) has_class_archive=true ;;
    *) echo "Unknown option $1" >&2 && exit 2 ;;
  esac
  shift
done
output_directory=$(realpath -m "${1:-$project_directory/dist}")
cd "$project_directory"
release_name=$(bin/sablewire --version | tr ' ' -)
release_directory=$output_directory/$release_name

rm -rf "$release_directory"
mkdir -p "$release_directory"
cp -r --parents LICENSE docs deploy journal monitoring bin/sablewire scripts/{bench,create,find,install,test}-*.sh \
  "$release_directory"
cp -r "$(scripts/build.sh)" "$release_directory/lib"
find . -maxdepth 1 -name "*.md" -exec cp -t "$release_directory" {} +
if [[ -n $tools_directory ]]; then
  mkdir "$release_directory/dist"
  cp -r "$tools_directory" "$release_directory/dist/tools"
fi
if $has_class_archive; then
  "$release_directory/scripts/create-class-archive.sh"
fi
tar -C "$output_directory" --owner=0 --group=0 -cf - "$release_name" | gzip -1 >"$release_directory.tar.gz"
echo "$release_directory.tar.gz"
