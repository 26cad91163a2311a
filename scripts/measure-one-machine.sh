#!/usr/bin/env bash
# Runs the one-machine benchmarks of docs/performance.md, and prints one line for each.
#
# Usage: scripts/measure-one-machine.sh LEDGER_BINARY RUN...
# A RUN is a name in print_arguments, with the suffix :peers or :leases outside store-only mode. Runs that are joined by + start
# at the same time. A fleet run prints p50/p99 in ms, and any other its targets, with ! after a miss. It needs jq and 32 cores.
set -euo pipefail
ledger_binary=${1:?usage: scripts/measure-one-machine.sh LEDGER_BINARY RUN...}
shift

print_arguments() {
  local name=$1 mode=$2 fleet_options='--api table --duration 15s --warm-up 45s'
  [ -n "$mode" ] || fleet_options='--api table --duration 15s --warm-up 10s'
  case $name in
    fleet | publish-checked) echo "$name $fleet_options" ;;
    late-puts) echo "fleet $fleet_options --profile realistic,late-puts" ;;
    max-staleness) echo "fleet $fleet_options --max-staleness 1s" ;;
    hot-counter | hot-index | hot-closure) echo "$name --warm-up 8s --duration 8s" ;;
    hot-closure-table) echo 'hot-closure --api table --warm-up 20s --duration 8s' ;;
    shared-read | abandoned | listing | large-transaction | churn) echo "$name --warm-up 10s --duration 20s" ;;
    feed) echo 'fleet --feed-consumers 2 --warm-up 15s --duration 15s' ;;
    watch) echo 'watch --warm-up 25s --duration 15s' ;;
    *) echo "unknown run $name" >&2 && return 2 ;;
  esac
}

measure_run() {
  local name mode arguments
  IFS=: read -r name mode <<<"$1"
  arguments=$(print_arguments "$name" "$mode")
  case $mode in
    '') ;;
    peers) arguments+=' --peers' ;;
    leases) arguments+=' --peers --read-leases' ;;
    *) echo "unknown mode $mode" >&2 && return 2 ;;
  esac
  # shellcheck disable=SC2086 # No argument has a space.
  "$ledger_binary" bench $arguments --scale 0.1 --json 2> >(grep -v '^[0-9:]* ' >&2) | jq -r --arg run "$1" --arg name "$name" '
    def shorten: if . < 20 then . * 100 | round / 100 else round end;
    def latency($operation): .operations[$operation] | "\($operation)=\(.p50_ms | shorten)/\(.p99_ms | shorten)";
    [$run, "violations=\(.violations)", "answered=\([.operations[].success_ratio] | min * 1e5 | floor / 1e3)%",
      if $name == "fleet" then
        latency("publish", "poll", "lookup", "list", "list_next_page", "history"), "publish_p999=\(.operations.publish.p999_ms | shorten)",
        "first_read=\(.first_read.p99_ms | shorten)", "cpu_us=\(.instance_cpu_us_per_operation | shorten)", "usd_per_million_commits=\(.usd_per_million_commits | shorten)"
      elif $name | IN("publish-checked", "late-puts", "max-staleness", "shared-read", "feed", "watch") then
        latency(.operations | keys[] | select(IN("publish", "poll", "feed", "notify")))
      else
        .targets[] | "\(.name | gsub(" "; "_"))=\(.value // 0 | shorten)\(if .is_met then "" else "!" end)"
      end,
      "usd_per_month=\(.usd_per_month // 0 | round)", "mib=\(.instance_peak_rss_mib | round)"] | join(" ")'
}

status=0
for group in "$@"; do
  process_ids=()
  for run in ${group//+/ }; do
    measure_run "$run" &
    process_ids+=($!)
  done
  for process_id in "${process_ids[@]}"; do
    wait "$process_id" || status=1
  done
done
exit $status
