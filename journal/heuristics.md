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

## A quiet group

A combiner's LISTs and lease renewals cost as much as 45 PUTs per second, so one head at 5 commits per second cost $52 per million.

| Option | Verdict |
| --- | --- |
| Fewer LISTs and renewals at a low rate | By calculation, $22 leaves nine of them per second. That is slower than direct PUTs, and costs twice as much |
| Combine from a higher rate | Not tried. A head that joins a running group adds almost no LIST, and the busiest orgs keep one running |
| **A head starts a group from 12 requests per second, and joins one from 4. A group below 8 returns its heads** | $9-11 in `TestQuietHeadDoesNotPayForCombiner` |
