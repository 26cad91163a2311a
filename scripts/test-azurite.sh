#!/usr/bin/env bash
# Runs the store checks and concurrent transactions against Azurite, Microsoft's emulator of Azure Blob Storage.
# It needs Node.js. Unless LEDGER_TEST_AZURITE is the path of azurite-blob, it installs Azurite with npm.
set -euo pipefail
cd "$(dirname "$0")/.."

if [[ -z "${LEDGER_TEST_AZURITE:-}" ]]; then
  install_directory="$(mktemp -d)"
  trap 'rm -rf "$install_directory"' EXIT
  npm install --loglevel=error --no-audit --no-fund --ignore-scripts --prefix "$install_directory" azurite@3.35.0
  export LEDGER_TEST_AZURITE="$install_directory/node_modules/.bin/azurite-blob"
fi
go test -count=1 -run Azurite "$@" ./objectstore/azurestore
