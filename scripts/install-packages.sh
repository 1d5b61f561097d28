#!/usr/bin/env bash
# Usage: install-packages.sh PACKAGE...
# Installs the missing Debian packages as root or through passwordless sudo; otherwise names them.
set -euo pipefail

missing_packages=()
for package in "$@"; do
  if [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
    missing_packages+=("$package")
  fi
done
((${#missing_packages[@]})) || exit 0

privilege_prefix=()
((EUID == 0)) || privilege_prefix=(sudo -n)
if ! "${privilege_prefix[@]}" apt-get --version >/dev/null 2>&1; then
  echo "Missing packages. Install them with: sudo apt-get install ${missing_packages[*]}" >&2
  exit 1
fi
"${privilege_prefix[@]}" apt-get -qq update >&2
"${privilege_prefix[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300 \
  install --no-install-recommends "${missing_packages[@]}" >&2
