#!/usr/bin/env bash
# Builds release archives and SHA256SUMS into dist/. Each archive has the ledger
# command, and the manual and source of HEAD.
#
# Usage: scripts/build-release.sh [OS/ARCH ...]
# The default is Linux and macOS on amd64 and arm64. VERSION overrides the version
# in the file names, which is otherwise the nearest v* tag or the commit hash.
set -euo pipefail
cd "$(dirname "$0")/.."

if (($# == 0)); then
  set -- linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
fi
version="${VERSION:-$(git describe --tags --match 'v*' --always --dirty)}"
staging_directory="$(mktemp -d)"
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p dist

for platform in "$@"; do
  archive_name="ledger_${version}_${platform/\//_}"
  CGO_ENABLED=0 GOOS="${platform%/*}" GOARCH="${platform#*/}" \
    go build -trimpath -ldflags="-s -w -X main.version=$version" -o "$staging_directory/$archive_name/ledger" ./cmd/ledger
  # The manual links to the journal, the examples and other source files.
  git archive HEAD | tar -xf - -C "$staging_directory/$archive_name"
  tar -czf "dist/$archive_name.tar.gz" -C "$staging_directory" "$archive_name"
  echo "dist/$archive_name.tar.gz"
done
(cd dist && shasum -a 256 -- *.tar.gz >SHA256SUMS)
