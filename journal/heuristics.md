# Which speculative requests pay

## Problem

About 30 delays were fitted to a store of 20-80 ms and could only grow with a slower one. On a store of a few milliseconds, a combined commit
took 91 ms. Eleven heuristics spent requests to save time, and each had been measured only on top of the earlier ones.

## Two kinds of delay

Package `policy` declares each delay at its value on that store. An `Interval` waits for store requests and is proportional to the measured round
trip. A `Timeout` declares another process dead, and only grows: a garbage collection is no shorter beside a fast store. Rates scale inversely. With 500
increments per second on a store of 1-5 ms, the median combined commit takes 10 ms.

The simulation then found that an estimate outlived a slow period in an instance that sends few requests: it refused commits for lack of 494 ms on a store of 5 ms.
A sample now renews an estimate that is 1 s old, and the GETs replace an old estimate of the PUTs.

## One at a time

`TestVirtual -scale=0.1 -tick=1ms -records=1 -read-factor=0.02 -warm-up=8s -duration=30s` at `84cf22c`, with a temporary switch for each row. Each row is one run of 18,000 publishes.
Two runs with everything on had a `publish` p99 / p99.9 of 316 / 385 and 314 / 377 ms. No row moved the median by more than 1 ms, or the bill by more than $0.22.

| Turned off | p99 / p99.9, ms | Elsewhere | Verdict |
| --- | --- | --- | --- |
| Post the Commit before the Prewrite | 347 / 428 | | Kept |
| The combiner sends a PUT twice for a slow commit | 326 / 386 | `hot-counter` p99 434 ms against 389 | Kept. It takes a hedge token, so it cannot multiply |
| A slow commit polls four times as often | 325 / 387 | The three busiest orgs at full load: p99 411 ms against 386 | **Replaced** by an interval that only grows, from 11 ms. Without prewrites it starts at 25 ms: 13 raised the bill of `hot-counter` by 13% |
| The combiner reads an outbox twice | 320 / 391 | | Kept, see below |
| A commit to a busy head sends its GETs twice | 318 / 383 | | **Deleted** |
| A GET beside every PUT of a contended head, or of one with wide locks | 318 / 389 | | Kept for the first case, see below. **Deleted** for the second, which was not measured alone |
| A GET beside the Prewrite of a combined commit | 318 / 380 | | Kept, see below. It now shares the code of the row after next |
| Two GETs after a lost race | 317 / 390 | | Kept, see below |
| Three GETs beside the PUT after a lost race | 316 / **426** | | Kept |
| An operation older than 140 ms sends its GETs twice | 315 / 390 | `lookup` p99 353 ms against 296-321 | Kept |
| The combiner's first poll of a Prewrite is sent twice | 313 / 390 | | **Deleted** |

Also deleted: the slower polls of a large head, which only softened the fast polls, and the switch that polled every outbox by GET
(`outbox-variants.md`; `84cf22c` has it).

**My wrong guess was that these gains are independent.** I deleted all six that gained under 3%, and the p99 rose to 332 ms, or 340 with a plain poll interval of 18 ms.
The three that shorten a lost race cover for each other: without all of them it is 329. I first blamed the poll interval, but 11 ms gave 337-340.
With three restored, three seeds had 327, 331 and 327 ms. With the GETs on a contended head and polls from 11 ms instead of 13, they have 326, 324 and 323, against 312, 311 and 310 at `ea88b77`.

## A second pass

Each row turns one heuristic off, in virtual time. `fleet` ran as above with seeds 1 and 2, and the read rows with loaded records and `-read-factor=0.1`.

| Turned off | Figure | With / without, ms | Verdict |
| --- | --- | --- | --- |
| Fetch an insert's nodes during the plan | `publish` p99 | 324 / 325 | **Deleted** |
| Prepare an outbox for every combined head that is read | The same | 324 / 326 | **Deleted** |
| Poll every 11 ms after prewrites | The same | 322 / 324 | **Deleted.** By mistake it had applied only from two prewrites, so never to a publish. Applied to those, it cost 1.3% |
| Reload the status object during the prewrites | The same | 324 / 327 | Kept, as the next four: each gains 1-3%, and the p99 is already 4.6% above that of `ea88b77` |
| Two GETs after a lost race | The same | 324 / 329 | Kept |
| The combiner reads an outbox twice | The same | 324 / 332 | Kept, but not after a plain Commit: that takes 4% off the bill of `hot-counter` |
| The combiner sends a PUT twice | The same | 324 / 333 | Kept |
| An earlier first poll for a conditional Commit | The same | 324 / 333 | Kept |
| Fetch nodes beside the GET of a head, with two others that no lookup uses | `lookup` p50 | 173 / 205 | Kept |
| Two GETs for a reader's status lookup | `lookup` p99 | 261 / 262 | Kept: it is one call, and `abandoned`, for which it exists, was not run |
| Renew a timestamp reservation | `shared-read` p99 | 712 / 715 | Kept for 6,000 commits per second, which was not run (`timestamp-order.md`) |
| Combined heads of similar rates tie as status object | Newest page beside inserts, worst p99 of 100 runs | 272 / 200 | **Deleted.** The next rule has replaced it |
| Follow the status object of earlier intents | The same, range of 10 runs | 126-143 / 589-2,739 | Kept |
| A cut at the status object that was looked up | `ListPage` beside intents, p50 | 158 / 279 | Kept. `fleet` and `listing` show no gain, and I had nearly deleted it |
| Fetch a page's nodes beside its status lookups | `listing`, random page p50, one run | 250 / 286 | Kept |
| Advisory locks for an overtaken request | Slowest first commit of 8 writers, 16 runs | 2,952 / 4,142 | Kept |
| A third failure before a repairable attempt locks | `large-transaction`, mean of the slowest 5% of 30 keys, two batches of 12 seeds | 612 / 654 and 640 / 658 | **Deleted.** Equal runs differ by 6%, and 200 keys were no slower without it |
| Repair at once behind a committed blocker | The same, one batch | 612 / 679 | Kept |
| Poll a wide blocker every 15 ms | The same | 612 / 679 | Kept |
| Duplicate the GETs of many keys | The same | 612 / 708 | Kept |
| Ignore five lost races on a head with wide locks | The same | 612 / 712 | Kept |
| Resolve a wide attempt late | The same | 612 / 721 | Kept |

## A quiet group

A combiner's LISTs and lease renewals cost as much as 45 PUTs per second, so one head at 5 commits per second cost $52 per million.

| Option | Verdict |
| --- | --- |
| Fewer LISTs and renewals at a low rate | By calculation, $22 leaves nine of them per second. That is slower than direct PUTs, and costs twice as much |
| Combine from a higher rate | Not tried. A head that joins a running group adds almost no LIST, and the busiest orgs keep one running |
| **A head starts a group from 12 requests per second, and joins one from 4. A group below 8 returns its heads** | $9-11 in `TestQuietHeadDoesNotPayForCombiner` |
