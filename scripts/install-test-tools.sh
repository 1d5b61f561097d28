#!/usr/bin/env bash
# Installs the test programs that are no plain Debian packages into dist/.
set -euo pipefail
cd "$(dirname "$(readlink -f "$0")")/.."
mkdir -p dist

# Installing Debian's prometheus package would start a server, so promtool is only unpacked.
if [[ ! -x dist/promtool ]]; then
  work_directory=$(mktemp -d)
  trap 'rm -rf "$work_directory"' EXIT
  (cd "$work_directory" && apt-get -qq -o "APT::Sandbox::User=$(id -un)" download prometheus)
  dpkg-deb -x "$work_directory"/prometheus_*.deb "$work_directory"
  mv "$work_directory/usr/bin/promtool" dist/
fi

if [[ ! -d dist/opentofu ]]; then
  if command -v micromamba >/dev/null; then
    micromamba create -q -y -p "$PWD/dist/opentofu" -c conda-forge \
      opentofu=1.11.5 terraform-provider-dns=3.5.0
  else
    echo "micromamba is not installed, so the OpenTofu test will be skipped." >&2
  fi
fi

if [[ ! -d dist/cloudflare/node_modules/cloudflare ]]; then
  npm install --silent --ignore-scripts --prefix dist/cloudflare cloudflare@7.3.0 @types/node@20
fi
