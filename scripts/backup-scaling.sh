#!/usr/bin/env bash
# Times "ledger backup" and "ledger restore" with several counts of processes, each limited to one core.
# Usage: scripts/backup-scaling.sh STORE_URL PROCESS_COUNT...
# STORE_URL is that of "ledger store cluster". An empty database first receives RECORD_COUNT records of 200 bytes.
set -euo pipefail
store_url=$1
shift

if ! ledger --store "$store_url" read-only >/dev/null 2>&1; then
  head -c "$((${RECORD_COUNT:-4000000} * 100))" /dev/urandom | basenc --base16 --wrap 200 |
    awk '{ printf "{\"key\":\"key/%010d\",\"value\":\"%s\"}\n", NR, $0 }' | ledger --store "$store_url" import --job load
fi

# run_processes COUNT ARGUMENT... prints the report that all processes must agree on.
run_processes() {
  seq "$1" | GOMAXPROCS=1 xargs -P "$1" -I INDEX ledger "${@:2}" --json | uniq
}

TIMEFORMAT='%1R s, CPU %1U + %1S s'
for process_count in "$@"; do
  run_id=$RANDOM$RANDOM
  backup_url=${store_url/\?/-backup-$run_id?}
  echo "$process_count processes: backup, then restore"
  time run_processes "$process_count" --store "$store_url" backup "$backup_url"
  time run_processes "$process_count" --store "${store_url/\?/-restored-$run_id?}" restore --job restore "$backup_url"
done
