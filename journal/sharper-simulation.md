# Making the simulation find the faults that it had missed

## Problem

Hundreds of thousands of clean seeds had missed wrong listings, wrong answers to repeated calls, and four faults of merging that
reviews found. The causes were of three kinds.

| Kind | Example | Change |
| --- | --- | --- |
| The checker allowed it | Any listing passed if one timestamp explained it | Only `AsOf` and listings of more than 64 partitions may follow timestamp order. New rules for timestamp order, final failures, digests and tree depth |
| The workload never asked | It replaced a limit of 0 by the maximum, paged logs only through `GetRange`, and repeated calls unchanged | Unlimited reads beside 110 extra keys, four kinds of consumer, and repetitions that fail, change their digest or write the record's name |
| The schedule was too rare | A merge and a split between two prewrites of one attempt | A fault that holds one PUT while another instance merges and splits its partition, and a profile for each race |

## Seeds until the first failure

Each figure is the first failed seed of one run from seed 1, with the fix undone by the named mutation:

```sh
go test ./internal/lab/mutation -timeout 0 -v -run TestMutations/NAME -args -simulation-seeds=3000
```

Any change to the library or the workload moves the figures, and so does the order of goroutines: read them as orders of magnitude.
The table has every known read and retry fault of version 0.1.

| Fault | Mutation | Rule | Seed at `295e254` | At `64df7c0` |
| --- | --- | --- | --- | --- |
| A listing shows two owners, or two readers see opposite orders | `listing-follows-timestamp-order` | `strict-serializability` | 143 | 143 |
| The same through a cut that includes a later commit | `cut-accepts-later-version` | `strict-serializability` | 21 | 21 |
| | `cut-accepts-later-flip` | `strict-serializability` | 33 | 38 |
| | `cut-accepts-unknown-head` | `strict-serializability` | None of 2,000 | 1,112 |
| A rerun misses an acknowledged commit after a merge | `rerun-misses-commit-in-merged-head` | `atomicity`; then `strict-serializability` | 600 | 40 |
| A consumer misses an append through `ListPage` | `listing-skips-append-push` | `append-order` | 93 | 13 |
| The same through a transaction without writes | `writeless-transaction-skips-append-push` | `append-order` | 246 | 246* |
| Write skew across `DropIndex`, with locks | `fence-spares-locked-reader` | `strict-serializability` | 268 | 130 |
| The same with unlocked reads | `unlocked-read-ignores-fence` | `strict-serializability` | None of 2,000 | 337* |
| A range read stops at 100 entries | `range-without-limit-is-truncated` | `strict-serializability` | 38 | 54 |
| Ordinary writes reach an idempotency record | `record-is-ordinary-key` | `exactly-once` | 6 | 10 |
| An ordinary key counts as a replay | `ordinary-key-is-replayed` | `exactly-once` | 10 | 10 |
| Two prefixes share a key | `record-key-is-ambiguous` | `exactly-once` | 25 | 15 |
| A call commits after its repetition has failed | `failure-stores-no-refusal` | `exactly-once` | 24 | 15 |
| The same from a late request | `commit-ignores-refusal` | `exactly-once` | 498 | 164 |
| The same after a pause in its closure | `paused-call-ignores-first-view` | `exactly-once` | 116 | 95 |
| The same after a pause before its first GET | `paused-call-ignores-duration` | `exactly-once` | 158 | 1,516* |
| A key is reused for another request | `request-digest-is-ignored` | `exactly-once` | 14 | 14 |
| A future read moves timestamps | `clock-follows-future-read` | `timestamp-order` | 45 | 57 |

\* At `a079457`. At `64df7c0` these three runs ended with faults that the unmutated library had too: two of the change feed, and
a lost hold. Always read the rule and the message of a failed seed.

Other faults, with two earlier versions of the workload:

| Fault | Mutation | Seed |
| --- | --- | --- |
| A read sees half a commit after a merge and a split | `observed-covers-whole-read` | 36, 121 |
| Trees deepen with each join | `join-keeps-underfull-nodes` | 122, 120 |
| Writes are stuck behind a dead merger | `takeover-ends-with-caller` | 1, 10 |
| Validation of unlocked reads loops without I/O | `isRepeated` is false in `validateUnlockedReads`; no scripted test has it | 276 |
| A scan returns idempotency records | `scan-returns-records` | 1, 3 |
| Timestamps contradict real time | `clock-skip-commit-wait`; `clock-ignores-own-acknowledgements` | 138, 6; 2, 2 |

With earlier weights, `listing-skips-append-push` and the pause before the first GET each passed one run of 1,000 seeds. Since `a079457`, a fault cuts off
an instance as such a call begins, and the latter fails 13 of 150 seeds of its profile instead of 1.
The library before the fixes of reads failed in seed 10 (an incomplete range), 101 (a missed append) and 173 (a cycle through
`ListPage`). The faults of retries and clocks were checked only through their mutations.

## New faults

| Fault | Found by | Fix |
| --- | --- | --- |
| Joins still deepened a tree linearly. A join stopped at the first well-filled node beside the separator, and wrote new underfull nodes | Measuring a bound for the depth rule | It opens the whole seam, and rebuilds it from the leaves up |
| Calls with a timeout of 250 ms never replaced a dead combiner | 2 of 300 seeds of one profile | The time of the lease's first read outlives the calls |
| Such calls did not abort a dead writer within a minute, because each waited a quarter of the expiry anew | 1 of 1,500 | The waits for one blocker add up |
| At one request per second, the latency estimate of a slow period refused such calls for over a minute | Seed 139 | Samples expire after 10 s |
| A hidden idempotency record ended `WaitForChange` on the prefix around it | 1 of 800 | Waits ignore records |

| Children per node / root; 3,000 entries | Depth at first | After 1,000 cuts and joins | With the fix |
| --- | --- | --- | --- |
| 256 / 32, the default | 2 | 3 | 2 |
| 16 / 32 | 3 | 8 | 3 |
| 16 / 4 | 3 | 35 | 4 |

## Wrong guesses

- Holding PUTs did not produce the half commit by itself, in 200 seeds. With one writer at a time and only PUTs with intents held,
  8 of 100 seeds of that profile failed.
- The loop needs a cache that evicts a head and then keeps a stale reply. Caches of 2 to 12 KiB gave no failure in 300 seeds of
  its profile, because only a third of the budget is for heads. 12 to 48 KiB gave 3.
- Consumers of mixed kinds hid each other's fault: a correct one pushes the pending append for all. A seed now has one kind.
- The missed commit in a merged head did not appear in 450 seeds, and I blamed the schedule. No schedule could produce it: it needs a key that only
  the rerun reads, and every run of a closure read the same keys. With such steps, 9 of 150 seeds of their profile fail. The rerun at a timestamp
  no longer exists, so the mutation restores its error in a cut: it reads the keys that a merge has added at the first run's last commit.
- A new feature can hide an old fault. Once `DropIndex` deleted the entries, that deletion invalidated unlocked reads without the fence.
  Killing the dropper first was not enough, because the index's head was seldom shared: 0 of 150 seeds of the profile failed. With a request that
  marks it as shared, 3 did.

## Runs

After these fixes, 3,000 seeds had no violation, at 0.19 s of CPU each on a busy machine. They made 12,687 merges. 9,180 frozen heads
held values, and 3,139 absorbers held intents. `ledger chaos --duration 30s --seed 1` had no violation in 2,900 calls and 37 faults.

These earlier runs had no violation under the weaker rules:

| Run | Size |
| --- | --- |
| Simulation at `8809aaa`, `5362fbf` and `b1362f8`, from the seeds 1100000, 900000 and 1200000 | 28,000, 22,000 and 15,000 seeds |
| `ledger chaos --duration 10m --seed 1` at `b1362f8` | 56,028 calls, 14,514 commits, 466 faults |
| `ledger chaos --duration 5m --seed 1` at `8809aaa` | 26,332 calls, 7,310 commits, 237 faults |
| `ledger --store URL chaos --duration 15s` on versitygw | 1,194 commits, 28 faults |

## What remains

- Scripted tests alone cover `lease-watch-ends-with-caller`, which passed 1,000 seeds, and
  `cursor-includes-later-version` and `fence-ignores-committed-reader`, which passed 420.
- No listing of the 3,000 seeds spanned more than 64 partitions.
- Seed 52487, one of 3,000, failed the progress check: an index build was refused 30 s after the last fault. [conflict-progress.md](conflict-progress.md#progress-failures-in-the-simulation) has the cause.
