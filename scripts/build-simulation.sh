#!/usr/bin/env bash
# Builds the simulation's test binary so that a seed replays exactly.
#
# Usage: scripts/build-simulation.sh OUTPUT [go test flags]
# The Go runtime orders simultaneous timers, ready select cases and map iteration at
# random, and preempts goroutines after 10 ms. This build overlays four lines of the
# runtime, so that its choices depend on virtual time only. It does not modify GOROOT.
set -euo pipefail
output=$(realpath "${1:?usage: scripts/build-simulation.sh OUTPUT [go test flags]}")
shift
cd "$(dirname "$0")/.."
runtime_directory=$(go env GOROOT)/src/runtime
overlay_directory=$(mktemp -d)
trap 'rm -r "$overlay_directory"' EXIT

replacements=()
patch_runtime_file() {
  sed "$2" "$runtime_directory/$1" >"$overlay_directory/$1"
  if cmp -s "$runtime_directory/$1" "$overlay_directory/$1"; then
    echo "runtime/$1 of $(go env GOVERSION) has no line that matches $2" >&2
    exit 1
  fi
  replacements+=("\"$runtime_directory/$1\": \"$overlay_directory/$1\"")
}

patch_runtime_file time.go 's/t.rand = cheaprand()/t.rand = uint32(uint64(t.when+int64(len(ts.heap))) * 0x9e3779b97f4a7c15 >> 32)/'
patch_runtime_file select.go 's/j := cheaprandn(uint32(norder + 1))/&; if gp.bubble != nil { j = uint32(uint64(gp.bubble.now+int64(norder))*0x9e3779b97f4a7c15>>32) % uint32(norder+1) }/'
patch_runtime_file rand.go 's/^func rand() uint64 {/& if b := getg().bubble; b != nil { return uint64(b.now) * 0x9e3779b97f4a7c15 }/'
patch_runtime_file proc.go 's/^const forcePreemptNS = .*/const forcePreemptNS = 10e9/'

(IFS=,; echo "{\"Replace\": {${replacements[*]}}}") >"$overlay_directory/overlay.json"
go test -c -overlay "$overlay_directory/overlay.json" -o "$output" "$@" ./internal/lab/sim
