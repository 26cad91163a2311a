# Task costs of version 0.2

These runs are from version 0.2. [Task costs](../docs/benchmarks/task-costs.md) has the present figures, mostly at smaller sizes. Unless stated otherwise, the store has the standard profile.

## Feeds beside the `fleet` workload

These runs are in virtual time. Eight consumers follow all keys, which is four changes per publish. The lag runs from a change's timestamp to its delivery. No run had a violation.

```text
go test ./internal/lab/bench -v -timeout 0 -run 'TestVirtual$' -args -tick=1ms -read-factor=0 -records=1 -feed-consumers=8 ARGUMENTS
```

| Arguments | Feed | Runs | Lag p50 / p99, ms | `publish` p50 / p99 / p99.9, ms | $ per million commits |
| --- | --- | --- | --- | --- | --- |
| `-peers -scale=1 -duration=20s`: 6,000 commits/s | None | 1 | | 164 / 268 / 329 | 1.65 |
| | Default | 3, the worst of each | 281 / 621 (target 2,000) | 164 / 265 / 338 | 1.70 |
| | `-feed-ordered` | 1 | 443 / 1,239 | 164 / 262 / 325 | 1.66 |
| `-scale=0.1 -warm-up=20s -duration=30s`: store-only, 600 commits/s in 10,000 partitions | None | 1 | | 174 / 325 / 375 | 14.96 |
| | Default | 1 | 700 / 2,161 | 175 / 324 / 384 | 28.00 |

In peer mode the feed adds about 10 MB/s between instances, which is $340 a month. In store-only mode it adds 8,600 GETs and 850 PUTs per
second, which is $20,000 a month at that tenth of the load.

With real processes on 32 AMD EPYC cores, one run of `ledger bench fleet --scale 0.1 --peers --duration 22s --feed-consumers 2` had a lag of 258 / 583 ms.

## Migration

These figures are for records of 200 bytes, the standard store profile in memory and 8 AMD EPYC cores. Each range covers three runs.

```sh
go test ./table -run '^$' -bench Migration -benchtime 1x -cpu 8 -timeout 0 -args -records=1000000 -orgs=1000
```

| Operation | 1 million records in 1,000 orgs | Ten times that |
| --- | --- | --- |
| Load with two indexes, from 4 goroutines | 113,000 to 116,000 records/s | 107,000 to 122,000 records/s |
| Its live heap | 93 to 109 MiB | 114 to 120 MiB |
| The same load from 1 goroutine | 64,000 to 67,000 records/s | Not run |
| Build of a unique index, beside 20 updates/s | 42 to 49 s | 1,191 s (one run, 4 cores of a busy machine) |
| Those updates, p50 / p99 | 0.3 to 0.5 / 1.2 to 1.7 s | 1.0 / 7.9 s |
| Build of an index with 20 distinct values | 76 to 77 s | Not run |
| A page over all orgs, in one partition | 1.1 to 1.2 s | 6.3 to 6.5 s |
| The same with a partition for each org, `ListPage` | 1.7 to 1.9 s | Not run |
| The same, `LoadRange` | 2.2 to 2.3 s | Times out after 30 s |

## Tenant commands

Each command ran once, on 4 cores of a busy AMD EPYC machine and a [stand-in](../docs/benchmarks/store-stand-in.md) with the standard profile.
The tenant is an org of `examples/tables -orgs 2 -members N`, in one partition.

| Time and peak memory | 100,000 records | 1,000,000 records |
| --- | --- | --- |
| `export-parent` | 1.9 s, 128 MiB | 15 s, 217 MiB |
| `import-parent` into a new database | 24 s, 181 MiB | 199 s, 213 MiB |
| `delete-parent` | 3.6 s, 204 MiB | 1.9 s, 179 MiB |
| `restore-parent` after that | 61 s, 303 MiB | 523 s, 398 MiB |
| `erase-parent` | 24 s, 267 MiB | 180 s, 686 MiB |

## Table commands

The database has 600,000 records from `examples/tables -orgs 1000 -members 600`, in a local directory, so a remote store adds its latency.
Each range covers three runs on 4 cores of a busy AMD EPYC machine. Each command took under 150 MiB.

| Command | Written in format 2 | Written in format 1 |
| --- | --- | --- |
| `list`, `get`, `lookup`, `history`; `scan` of one org, or of its log by time | 0.02-0.03 s | 0.02-0.03 s |
| `list --all-parents`; `scan` of all 1,000 streams by time | 0.2-0.4 s | 0.3-0.4 s |
| `scan` of the table | 1.8-2.7 s | 1.2-1.9 s |
| `export` | 4.9-6.1 s | 3.5-5.4 s |
