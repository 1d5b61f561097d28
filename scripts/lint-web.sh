#!/usr/bin/env bash
# Checks the operations page with Biome and its JSDoc types with TypeScript. Arguments go to Biome.
set -euo pipefail
cd "$(dirname "$(readlink -f "$0")")/.."

npx --yes @biomejs/biome@2.6.13 check --error-on-warnings --indent-style space --line-width 100 "$@" \
  api/src/main/resources/web/operations.{css,js} system-tests/src/test/resources/cloudflare/*.mjs
npx --yes --package typescript@5.9.3 tsc --noEmit --strict --allowJs --checkJs --target es2024 \
  --module es2022 --moduleDetection force api/src/main/resources/web/operations.js
# The script is checked beside the SDK, which scripts/install-test-tools.sh installs.
cp system-tests/src/test/resources/cloudflare/sdk-client.mjs dist/cloudflare/
(cd dist/cloudflare && npx --yes --package typescript@5.9.3 tsc --noEmit --strict --skipLibCheck --allowJs \
  --checkJs --target es2024 --module nodenext sdk-client.mjs)
