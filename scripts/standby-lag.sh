#!/usr/bin/env bash
# Runs the fleet benchmark without and with a standby, samples the standby's lag, and times its promotion.
# Usage: scripts/standby-lag.sh PRIMARY_STORE_URL STANDBY_STORE_URL [BENCH_FLAG...]
# Both URLs are those of "ledger store cluster". These environment variables are optional:
#   DURATION        the measured window
#   DATASET         the name of a dataset and its standby, to reuse them
#   RUNS            "without", "with" or both
#   ERASURE_PAUSE   erase indexed records in both runs and until the promotion, with this many seconds between two
#   COMPARE         set it to 0 to skip the final comparison of the databases
set -euo pipefail
primary_store=$1 standby_store=$2 dataset=${DATASET:-standby-$RANDOM} runs=${RUNS:-without with}
shift 2
primary_url=${primary_store/\?//bench/data/$dataset?} standby_url=${standby_store/\?//$dataset?}
samples=$(mktemp) erasures=$(mktemp)
trap 'kill $(jobs -p) 2>/dev/null; rm "$samples" "$erasures"' EXIT

run_fleet() { ledger --store "$primary_store" bench fleet --peers --api table --dataset "$dataset" --json "$@"; }

run_benchmark() {
  run_fleet --duration "${DURATION:-60s}" "${@:2}" |
    jq -r --arg name "$1" '"\($name): publish p50 \(.operations.publish.p50_ms) ms, p99 \(.operations.publish.p99_ms) ms, \(.violations) violations"'
  echo "load average: $(cut -d ' ' -f 1 /proc/loadavg), completed erasures: $(wc -l <"$erasures")"
}

# The lag of a sample includes the start of the process that takes it.
sample_lag() {
  while sleep 0.2; do
    current_at=$(ledger --store "$standby_url" standby --json 2>/dev/null | jq -r .current_at) || continue
    echo $((($(date +%s%N) - $(date -d "$current_at" +%s%N)) / 1000000))
  done
}

# Each new member joins a loaded org. The loop ends when the promotion has made the primary read-only.
erase_members() {
  ledger --store "$primary_url" table scan orgs/member --limit 10000 --json | jq -r '.key[0] // empty' | shuf | while read -r org; do
    name=erased-$RANDOM$RANDOM
    ledger --store "$primary_url" table put orgs/member "$org" "$name" "{\"Email\":\"$RANDOM-$name@example.com\"}" </dev/null >/dev/null || break
    ledger --store "$primary_url" table erase orgs/member "$org" "$name" --job "$name" --yes </dev/null >/dev/null 2>&1 || break
    echo >>"$erasures"
    sleep "$ERASURE_PAUSE"
  done
}

run_fleet "$@" --instances 2 --load-factor 0.01 --warm-up 1s --duration 1s >/dev/null # This loads the dataset.
[ -z "${ERASURE_PAUSE:-}" ] || erase_members &
[[ " $runs " != *" without "* ]] || run_benchmark "without a standby" "$@"
[[ " $runs " = *" with "* ]] || exit 0
SECONDS=0
ledger --store "$standby_url" replicate "$primary_url" &
until [ -n "$(sample_lag | head -n 1 | awk '$1 < 3000')" ]; do :; done
echo "first copy: $SECONDS s"
sample_lag >"$samples" &
run_benchmark "with a standby" "$@"
kill $!
sort -n "$samples" | awk '{ lags[NR] = $1 } END { printf "lag of %d samples: p50 %d ms, p99 %d ms, max %d ms\n", NR, lags[int(NR * 0.5) + 1], lags[int(NR * 0.99) + 1], lags[NR] }'
TIMEFORMAT='promotion: %R s'
time ledger --store "$standby_url" promote --yes
list_versions() { ledger --store "$1" export --history 2>/dev/null | grep -v '^{"ledger_' | sha256sum; }
[ "${COMPARE:-1}" = 0 ] || { [ "$(list_versions "$primary_url")" = "$(list_versions "$standby_url")" ] && echo "Both databases have the same versions."; }
