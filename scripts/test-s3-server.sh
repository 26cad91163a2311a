#!/usr/bin/env bash
# Runs the tests that need a third-party S3 server: those with the build tag
# s3server and "S3Server" in their names. Arguments are passed to go test.
#
# The server is versitygw, built from tools/go.mod. For MinIO, set
# LEDGER_TEST_S3_SERVER to the absolute path of its executable, named minio.
set -euo pipefail
cd "$(dirname "$0")/.."

LEDGER_TEST_S3_SERVER="${LEDGER_TEST_S3_SERVER:-$(go -C tools tool -n versitygw)}"
export LEDGER_TEST_S3_SERVER
# shellcheck disable=SC2046 # One argument per package.
go test -count=1 -tags s3server -run S3Server "$@" \
  $(grep -rlE --include='*_test.go' '^//go:build .*s3server' . | xargs -n1 dirname | sort -u)
