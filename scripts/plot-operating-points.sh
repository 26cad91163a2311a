#!/usr/bin/env bash
# Measures six layouts of peer mode in virtual time, and prints an SVG plot of their latency against their bill.
# It takes about half an hour of CPU time.
set -euo pipefail
cd "$(dirname "$0")/.."
report_directory=$(mktemp -d)
trap 'rm -rf "$report_directory"' EXIT

measure_layout() {
  go test ./internal/lab/bench -count=1 -timeout 0 -run 'TestVirtual$' -args \
    -peers -scale=0.05 -tick=1ms -warm-up=30s -duration=60s -report "$report_directory/$1.json" "${@:2}" >&2
}

for target_demand in 30 60 125 250 500; do
  measure_layout "$target_demand" -set=TargetDemand="$target_demand"
done
measure_layout unmerged -org-partitions=-1 -set=MergeDelay=0
go run ./cmd/ledger bench plot --bills "$report_directory"/*.json
