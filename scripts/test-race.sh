#!/usr/bin/env bash
# Runs the tests under the race detector. It needs Go 1.27: see journal/bug-race-detector-crash.md.
#
# Usage: scripts/test-race.sh [PACKAGE...]
# A test binary uses one core under the detector, so LEDGER_TEST_PROCESS_COUNT processes take shards of a few tests from one queue.
set -euo pipefail
cd "$(dirname "$0")/.."
(($# > 0)) || set -- ./internal/lab/... ./... # The longest tests start first.
readonly shard_size=5 process_count="${LEDGER_TEST_PROCESS_COUNT:-$((($(nproc) * 3 + 3) / 4))}"
output_directory="$(mktemp -d)"
trap 'rm -rf "$output_directory"' EXIT
export output_directory shard_size GORACE=atexit_sleep_ms=0

# build_shards compiles the package in directory $2, and writes three lines for each shard: the number $1, $2 and a pattern.
build_shards() {
  cd "$2"
  go test -race -vet=off -c -o "$output_directory/$1.test" .
  # Neighboring tests have similar costs, so they go to different shards.
  "$output_directory/$1.test" -test.list '^(Test|Example|Fuzz)' | awk -v size="$shard_size" '{ names[NR] = $0 } END {
    count = int((NR + size - 1) / size)
    for (first = 1; first <= count; first++) {
      shard = names[first]
      for (next_index = first + count; next_index <= NR; next_index += count) shard = shard "|" names[next_index]
      print shard
    }
  }' |
    while read -r names; do printf '%s\n' "$1" "$2" "^($names)\$"; done >"$output_directory/$1.shards"
}

# run_shard prints the output of a shard only if that fails.
run_shard() {
  local output status=0
  cd "$2"
  output="$("$output_directory/$1.test" -test.paniconexit0 -test.timeout=15m -test.run "$3" 2>&1)" || status=1
  echo "$SECONDS s $2 $3" >>"$output_directory/durations"
  ((status == 0)) || printf '%s\nFAIL\t%s %s\n' "$output" "$2" "$3" >"$(mktemp "$output_directory/failure.XXXXXX")"
  return "$status"
}
export -f build_shards run_shard

go list -race -export -deps -test "$@" >/dev/null # The parallel builds would each compile the packages that they share.
go list -race -f '{{if or .TestGoFiles .XTestGoFiles}}{{.Dir}}{{end}}' "$@" | awk 'NF { printf "%03d\n%s\n", NR, $0 }' |
  xargs -d '\n' -n 2 -P "$process_count" bash -euo pipefail -c 'build_shards "$@"' -
echo "Compiled after $SECONDS s."

status=0
cat "$output_directory"/*.shards | xargs -d '\n' -n 3 -P "$process_count" bash -eu -c 'run_shard "$@"' - || status=1
echo "$(wc -l <"$output_directory/durations") shards have run. The slowest:"
sort -rn "$output_directory/durations" | sed -n '1,20p'
find "$output_directory" -name 'failure.*' -exec cat {} +
exit "$status"
