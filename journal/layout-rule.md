# One rule for splits and merges

Figures are single runs in virtual time unless stated. Bills per commit are in dollars per million.

## Problem

Each of several triggers split heads by its own signal: lost races, wide attempts, a flush backlog, refused PUTs, refused GETs, an owner's demand and an owner's overload.
None asked what a split would lose.

| Symptom | Cause |
| --- | --- |
| With `--api table`, under 5% of the largest org's publishes were answered | A sample was the span of a request. Random idempotency records made one org's spans start at many keys, like those of many orgs |
| Store-wide 503s divided one org into eight heads | The written range was protected only above a write rate, which the same 503s had lowered |
| A constant load had a write p90 of 3.5 to 5 s, and 0.5 s without splits | The status objects of one range's intents were spread over many heads, so its readers took locks |
| An outage multiplied the bill, and ascending keys split without end | Retries and backlogs were demand. Keys that arrive 300 ms out of order look random in one sample |
| Whole emails outlived an erasure | Samples were copies of keys, and start keys were checked only in indexes |

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Sample | Spans stored in the head | They cannot show that all transactions pass through one log in the middle. Storing all keys would take about 30 KB |
| | Spans, with a parent's records counted as one start ("Count a parent's idempotency records as one start key") | It ended the outage: three orgs had 100% answered and a p99 of 281 ms with real processes. It covers one key shape |
| | The committed versions in the head's buffers | Free, and without retries. A fine head holds only 15 to 30 publishes, so an empty database first split after 8.7 s |
| | **Those, and what the instance has flushed lately** | Chosen. The `publish` p50 of the first 15 s fell from 384 to 232 ms |
| Moving load | A test of the time order within one sample | Fails once the reordering is as long as the sample |
| | **Propose on one window, confirm on a later one** | Chosen. The gap grows with each attempt. Late commits still confirmed about one run in 40, so a suspect proposal is confirmed twice. Then 36 of 36 runs had no split |
| Bursts | A longer average | A new database would wait for it too |
| | **Credit for the time at a low rate, up to 32 s** | Chosen. 12 s at four times the load split nothing while they lasted, and one head of ten afterwards |

The cost of a head is log2(1 + rate / r) round trips, with r = 4 for racing writers. That is an estimate, not a fit. It makes each halving of a high load worth the same, so the first cut between
orgs and slugs, which alone gains nothing, is judged together with the cuts that it allows. One hot log gets no gain from any cut. The losses of 1.5 and 3 round trips are estimates too.

A head cannot see the other heads of its transactions. The deciding instance uses its own latest calls for that, and for range reads. Without the rule that a status
object waits for a shared participant, the constant load above kept a p90 of 3.6 s. With it, the p90 is about 0.5 s.

## The size of an owned head

Reads go to replicas, so only writes size a head. With real processes on one busy machine, `--api table` and 2% of the reads:

| Publishes per second and head | `publish` p99 at 1x, ms | At 3x | Bill per commit |
| --- | --- | --- | --- |
| 300 | 304 | 2,376 | 0.99 |
| 150 | 281 | 291 | 1.73 |
| 75 | 309 | 408 | 2.90 |

The second row ran at another time and on an earlier commit, so only the collapse in the first is significant. I chose 150. On real machines with all reads, such an owner collapsed
at three times the load, with heads of 430 KB. At about 100, the p99 was 296, 323 and 429 ms at one, two and three times a tenth of the load. The full load then cost $48,000 a month on 122 heads.
The default is 90, or 132 heads, which spends part of the remaining budget on headroom.

## Results

| Test | Before | After |
| --- | --- | --- |
| `churn`, scale 0.05: `insert` p50 / p99, bill (other changes to transactions are included) | 365 / 553 ms, 19.3 | 178 / 311 ms, 10.4 |
| Store-only `fleet`, loaded, scale 0.03 | 170 / 315 ms, 14.9 | 170 / 322 ms, 15.0 |
| The same from an empty database with `--api table`, after 50 s | p50 178 ms, 18.0 | 180 ms, 19.7 |
| `large-transaction`, scale 0.1: 30 keys, p50 / p99 | 231 / 580 ms | 255 / 561 ms |
| Empty database, 600 peers, 2% of the reads | | All publishes answered from 6 s on |
| Empty database, store-only, scale 0.2, `-capacity=1` | | All publishes answered from 10 s on |
| 2,000 store-only partitions under owners | | Merged in 2 minutes, with a p99 of 277 ms at most |
| Bill per commit 5 minutes after 45 s at three times the load | | 3.03, from 2.77 just before it and 2.43 at the start |

## Index builds

The rule first treated the keys of all wide attempts as independent. A backfill is wide, but each of its transactions writes every piece of a split, so the
rate of a piece did not fall and it split again. An index of 300,000 records got more than 2,600 heads instead of 8.

`BenchmarkMigration` with a unique index of that size, in real time on a busy machine. The last three rows ran with debug output.

| Variant | Time | PUTs |
| --- | --- | --- |
| Version 0.2 | 22 s | 10,000 |
| Independent keys beside any wide attempt | 30 s | 26,500 |
| Except in a coarse head | 28 s | 11,600 |
| A coarse head beside a wide attempt splits only if saturated | 32 s | 12,200 |
| **Independent keys only if most transactions rewrite a key that they have read** | 28 s | 11,500 |

The chosen variant does not depend on the shape, and version 0.2 had a similar condition. Two later runs took 22 s, with 10,100 and 10,600 PUTs.
With 1 million records, the PUTs fell from 349,000 to 43,000 and 44,000 in two runs.

A third large build ended after five overload refusals of one step. Refusals now count only after five operation timeouts.
Concurrent updates are still refused at times, probably for the scheduling lag of a combiner.

## Two regressions

| Fault | Cause | Change | Result |
| --- | --- | --- | --- |
| 160 of 6,000 transactions of 500 orgs were divided | A spare candidate inside an org outlasted the one at its bound. Each piece then saw one key per transaction, and split further | A candidate that leaves one side without a transaction of its own needs a rate at which dividing all of them gains | 0. Six other random sequences gave 0, 0, 0, 19, 27 and 41, which I did not examine |
| A congested first head split after 13 s | An overload counted only for owners | It also counts for the only head of a namespace with racing writers, above 4 requests per second | Within 2.5 s |

## Wrong guesses

- An overloaded owner should split its head at any rate. With 16 processes that were all short of CPU, 3,000 publishes per second got 77 heads instead of 40. An overload now counts only above the threshold, or in a new database.
- The logarithm describes an owner too. It kept one head at 600 publishes per second, with its owner at 88% of a core. An owner now counts as saturated at three times the target.
- Merges below the target restore the layout. Pairs stop at about 0.6 of the limit, and new pieces have 0.75 of the target, so 29% of the bill stayed. The limit is now 1.15 times the target.
  That alone changed nothing, because the second round of merges waited for the sum of two peaks to decay.
- A window's rate can be divided by a full layout window. The short first windows of a head then understated its peak, and 14 of 122 loaded heads merged at full load.

## What remains

- In store-only mode a split takes two windows, so a new database reaches its final bill later. Heads there merge only for a loss, so those of a long burst stay.
- Ascending keys that are 2 s out of order split a new range before the gap has grown, into up to 42 heads.
- A head that is never written is never checked for a merge.
- The reads inside a transaction are known only by their count and the length of a common prefix.

## Five times the load

One run of 1,200 instances on real machines began with 83 heads, which reached 720 requests per second each. The changes have run only in tests of the rule.

| Observation | Change |
| --- | --- |
| The heads spent 32 s of credit above the threshold, at 450 KB each, with a `publish` p50 of 320 ms | Above 256 KiB, credit lasts half as long. A burst of 12 s still splits nothing |
| They then split into about 200, and 35 merges followed in 50 s at the same load | A new piece starts with a peak demand of at least the target. Two take 160 s or more to decay to a merge |
