#!/usr/bin/env bash
# Counts what the instances of a fleet in peer mode do per operation, background work included.
#
# Usage: scripts/count-work.sh COMMIT publish|poll OUTPUT_DIRECTORY [ledger bench flags]
# The build overlays the Go runtime, so that each go statement and each acquisition of a sync.Mutex or
# sync.RWMutex records its stack. OUTPUT_DIRECTORY receives the call sites, for example for
# go tool pprof -top -sample_index=0 OUTPUT_DIRECTORY/locks.*
set -euo pipefail
usage='usage: scripts/count-work.sh COMMIT publish|poll OUTPUT_DIRECTORY [ledger bench flags]'
commit=${1:?$usage} operation=${2:?$usage} output_directory=$(realpath -m "${3:?$usage}")
shift 3
case $operation in
  publish) workload=(fleet --api table --load-factor 5 --read-factor 0.0001) ;;
  poll) workload=(poll-only) ;;
  *) echo "$usage" >&2 && exit 2 ;;
esac
warm_up_seconds=15 window_seconds=15
mkdir "$output_directory" "$output_directory/coverage"
source_directory=$(mktemp -d)
trap 'rm -r "$source_directory"' EXIT
git -C "$(dirname "$0")/.." archive "$commit" | tar -x -C "$source_directory"
cd "$source_directory"

replacements=()
patch_standard_file() {
  local original overlay=$source_directory/${1//\//_}.overlay
  original=$(go env GOROOT)/src/$1
  sed "$2" "$original" >"$overlay"
  if cmp -s "$original" "$overlay"; then
    echo "$1 of $(go env GOVERSION) has no line that matches $2" >&2
    exit 1
  fi
  replacements+=("\"$original\": \"$overlay\"")
}
# The mutex profile receives the locks, and the block profile the go statements.
patch_standard_file runtime/proc.go 's/^func newproc(fn \*funcval) {/& if IsCounting { saveblockevent(1, 1, 2, blockProfile) }/
$a var IsCounting bool\nfunc CountLock() { if IsCounting { saveblockevent(1, 1, 2, mutexProfile) } }'
patch_standard_file sync/mutex.go 's/^import (/& "runtime"/; s/^func (m \*Mutex) Lock() {/& runtime.CountLock()/'
patch_standard_file sync/rwmutex.go 's/^import (/& "runtime"/; s/^func (rw \*RWMutex) RLock() {/& runtime.CountLock()/'
(IFS=,; echo "{\"Replace\": {${replacements[*]}}}") >overlay.json

cat >cmd/ledger/count_work.go <<'GO'
package main

import (
	"fmt"
	"os"
	"runtime"
	"runtime/coverage"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/bench"
)

func init() {
	if slices.Contains(os.Args, bench.InstanceCommand) {
		go countWork(os.Getenv("COUNT_DIRECTORY"))
	}
}

func countWork(directory string) {
	requireNoError := func(err error) {
		if err != nil {
			panic(err)
		}
	}
	createFile := func(name string) *os.File {
		file, err := os.Create(fmt.Sprintf("%s/%s.%d", directory, name, os.Getpid()))
		requireNoError(err)
		return file
	}
	var start, end int64
	_, err := fmt.Sscan(os.Getenv("COUNT_WINDOW"), &start, &end)
	requireNoError(err)
	var before, after runtime.MemStats
	time.Sleep(time.Until(time.Unix(start, 0)))
	requireNoError(coverage.ClearCounters())
	runtime.ReadMemStats(&before)
	runtime.IsCounting = true
	time.Sleep(time.Until(time.Unix(end, 0)))
	runtime.IsCounting = false
	runtime.ReadMemStats(&after)
	requireNoError(coverage.WriteCountersDir(directory + "/coverage"))
	requireNoError(coverage.WriteMetaDir(directory + "/coverage"))
	requireNoError(pprof.Lookup("mutex").WriteTo(createFile("locks"), 0))
	requireNoError(pprof.Lookup("block").WriteTo(createFile("goroutines"), 0))
	fmt.Fprintln(createFile("allocations"), after.Mallocs-before.Mallocs, after.TotalAlloc-before.TotalAlloc)
}
GO
go build -trimpath -overlay overlay.json -cover -covermode atomic -o ledger ./cmd/ledger

# The load outlasts the window by 3 s, in which the instances write their counts.
start_time=$(($(date +%s) + 20))
mkdir exit_coverage
GOCOVERDIR=exit_coverage COUNT_DIRECTORY=$output_directory \
  COUNT_WINDOW="$((start_time + warm_up_seconds)) $((start_time + warm_up_seconds + window_seconds))" \
  ./ledger bench "${workload[@]}" --peers --scale 0.02 --records 200000 --start-at "$start_time" \
  --warm-up "${warm_up_seconds}s" --duration "$((window_seconds + 3))s" --json "$@" >"$output_directory/report.json"
go tool covdata textfmt -i "$output_directory/coverage" -o coverage.txt
awk '$3 > 0 && !/\/(lab|cmd|examples)\// { sub(/:.*/, ""); print }' coverage.txt | sort -u >"$output_directory/files.txt"

cd "$output_directory"
sum_profiles() { go tool pprof -top -sample_index=0 "$1".* 2>/dev/null | sed -n 's/.* of \([0-9]*\) total$/\1/p'; }
jq --arg operation "$operation" --argjson seconds "$window_seconds" --argjson start "$start_time" --argjson files "$(wc -l <files.txt)" \
  --argjson locks "$(sum_profiles locks)" --argjson goroutines "$(sum_profiles goroutines)" \
  --argjson allocations "$(awk '{ count += $1; size += $2 } END { printf "[%.0f, %.0f]", count, size }' allocations.*)" '
  if (.start_time | sub("\\.[0-9]+"; "") | fromdate) > $start then error("loading has delayed the warm-up past start_time") else . end
  | ([.operations[]] | max_by(.count)) as $measured
  | def per_operation: . / ($measured.rate_per_s * $seconds) * 10 | round / 10;
  {
    $operation, rate_per_s: $measured.rate_per_s, violations, $files,
    peer_calls: (.counters["peer.calls:succeeded"] / $measured.count * 100 | round / 100),
    goroutines: ($goroutines | per_operation), locks: ($locks | per_operation),
    allocations: ($allocations[0] | per_operation), allocated_kb: ($allocations[1] / 1000 | per_operation)
  }' report.json
