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

Each figure is the first failed seed of one run from seed 1, with the fix undone by the named mutation. Two figures are from two
versions of the workload's weights. Any change to the library or the workload moves them, so read them as orders of magnitude.

| Fault | Mutation | Seed |
| --- | --- | --- |
| A read sees half a commit after a merge and a split | `observed-covers-whole-read` | 36, 121 |
| Trees deepen with each join | `join-keeps-underfull-nodes` | 122, 120 |
| Writes are stuck behind a dead merger | `takeover-ends-with-caller` | 1, 10 |
| Validation of unlocked reads loops without I/O | `isRepeated` is false in `validateUnlockedReads`; no scripted test has it | 276 |
| A listing contradicts real time | `listing-follows-timestamp-order` | 237, 795 |
| A cut includes a later commit | `cut-accepts-later-version`; `cut-accepts-later-flip` | 36, 8; 21, 61 |
| A consumer misses an append | `listing-skips-append-push`; `writeless-transaction-skips-append-push` | 410; 472 |
| Write skew across `DropIndex` | `fence-spares-locked-reader`; `unlocked-read-ignores-fence` | 176; 590 |
| A range read stops at 100 entries | `range-without-limit-is-truncated` | 10, 18 |
| Ordinary calls reach an idempotency record | `record-is-ordinary-key`; `ordinary-key-is-replayed`; `scan-returns-records` | 1, 3; 5, 9; 1, 3 |
| Two prefixes share a key | `record-key-is-ambiguous` | 1, 3 |
| A failed repetition is not final | `failure-stores-no-refusal`; `commit-ignores-refusal`; `paused-call-ignores-clock` | 14, 27; 303; 14, 726 |
| A digest is ignored | `request-digest-is-ignored` | 25, 20 |
| Timestamps contradict real time | `clock-skip-commit-wait`; `clock-ignores-own-acknowledgements`; `clock-follows-future-read` | 138, 6; 2, 2; 98 |

With earlier weights, `listing-skips-append-push` and `paused-call-ignores-clock` each passed one run of 1,000 seeds.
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

- Scripted tests alone cover `lease-watch-ends-with-caller`, which passed 1,000 seeds, and `cut-accepts-unknown-head`,
  `cursor-includes-later-version` and `fence-ignores-committed-reader`, which passed 420.
- A read that missed a commit when a merge fell into its rerun at a timestamp did not appear in about 450 seeds. That rerun no longer exists.
- No listing of the 3,000 seeds spanned more than 64 partitions.
- Seed 52487, one of 3,000, failed the progress check: an index build was refused 30 s after the last fault. [conflict-progress.md](conflict-progress.md#progress-failures-in-the-simulation) has the cause.
