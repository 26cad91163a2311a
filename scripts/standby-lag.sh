#!/usr/bin/env bash
# Runs the fleet benchmark without and with a standby, samples the standby's lag, and times its promotion.
# Usage: scripts/standby-lag.sh PRIMARY_STORE_URL STANDBY_STORE_URL [BENCH_FLAG...]
# Both URLs are those of "ledger store cluster". The environment variable DURATION sets the measured window.
set -euo pipefail
primary_store=$1 standby_store=$2 dataset=standby-$RANDOM
shift 2
primary_url=${primary_store/\?//bench/data/$dataset?} standby_url=${standby_store/\?//$dataset?}
samples=$(mktemp)
trap 'kill $(jobs -p) 2>/dev/null; rm "$samples"' EXIT

run_benchmark() {
  ledger --store "$primary_store" bench fleet --peers --api table --dataset "$dataset" --duration "${DURATION:-60s}" --json "${@:2}" |
    jq -r --arg name "$1" '"\($name): publish p50 \(.operations.publish.p50_ms) ms, p99 \(.operations.publish.p99_ms) ms, \(.violations) violations"'
  echo "load average: $(cut -d ' ' -f 1 /proc/loadavg)"
}

# The lag of a sample includes the start of the process that takes it.
sample_lag() {
  while sleep 0.2; do
    current_at=$(ledger --store "$standby_url" standby --json 2>/dev/null | jq -r .current_at) || continue
    echo $((($(date +%s%N) - $(date -d "$current_at" +%s%N)) / 1000000))
  done
}

run_benchmark "without a standby" "$@"
SECONDS=0
ledger --store "$standby_url" replicate "$primary_url" &
until [ -n "$(sample_lag | head -n 1 | awk '$1 < 3000')" ]; do :; done
echo "first copy: $SECONDS s"
sample_lag >"$samples" &
run_benchmark "with a standby" "$@"
kill $!
sort -n "$samples" | awk '{ lags[NR] = $1 } END { printf "lag of %d samples: p50 %d ms, p99 %d ms, max %d ms\n", NR, lags[int(NR * 0.5) + 1], lags[int(NR * 0.99) + 1], lags[NR] }'
time ledger --store "$standby_url" promote --yes
list_versions() { ledger --store "$1" export --history 2>/dev/null | grep -v '^{"ledger_' | sha256sum; }
[ "$(list_versions "$primary_url")" = "$(list_versions "$standby_url")" ] && echo "Both databases have the same versions."
