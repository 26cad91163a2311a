# Starting empty under the full load

The split triggers here have been replaced by [one layout rule](layout-rule.md).

On real machines, `fleet` at full load made no progress on an empty database: all requests went to one head, half of the
170,000 GETs/s were hedges and retries, and no publish or split succeeded in 110 s.

All figures here are from `TestVirtual` with `-empty -warm-up 10s`, so the rates ramp for 5 s. Each is **one run** unless
stated. Times count from the first arrival. A quantile for a span of seconds is the median of the per-second quantiles.
Bills over time are dollars per million commits, with the GETs of reads estimated from their mean in the run.

## Reproducing it

`-capacity` gives each prefix 5,500 requests/s and 225 MB/s, times the scale. GETs and PUTs share that, which is harsher than
S3. With it the old code collapsed at scale 0.1 too: 0.04% of the publishes and 7% of the reads succeeded, and 91,000 of
92,000 GETs/s got 503. Letting PUTs through does not save it: 20% of the publishes succeeded in the regression test, against 0.8%.

A small scale is not enough. A hot head's bytes grow with the square of the load, its size times its readers, and two of the
faults below appeared only at scale 1, where 15 virtual seconds take 6 minutes.

## Back-pressure

| Step, scale 0.1, `-capacity=1` | Result |
| --- | --- |
| At most 8 GETs per head; after a 503 only one, at an interval that doubles and falls by a quarter | No publish fails after 6 s. `lookup` p99 stays at 4 s |
| An additive increase of the rate instead | `lookup` p99 2.3 s. With a multiplicative increase each instance's rate is a random walk, and some stay at the minimum |
| No GET after a refused PUT | Wrong: a PUT that got 503 may have been applied, and `TestAmbiguousPutIsAppliedOnce` failed |

The loaded database at scale 0.1 is unchanged: `publish` 181 / 335 ms before and 181 / 342 ms after, `poll` 53 / 143 and 53 / 142 ms.

## Why a new database cost $35

I suspected orgs that were cut in two. At scale 0.02 none of the 86 separators among the orgs was inside one. There were too
few partitions: 33 for 120 slugs per second after 50 s, because a split needed 128 entries and a slug is one entry. Most
slug heads were therefore combined, and a publish posted 1.3 requests instead of 0.2. Now there are 520, and 337 among the orgs, still none inside one.

| Scale 0.05, a tenth of the reads, no capacity limit | p50 / p99 at 20-25 s | At 50-60 s | Bill at 50-60 s |
| --- | --- | --- | --- |
| Old | 340 / 561 ms | 268 / 635 ms | 36.2 |
| Pieces shrink to 8 entries over consecutive splits | 184 / 466 ms | 175 / 397 ms | 24.2 |
| To 4 entries, from 1 request/s | 187 / 438 ms | 173 / 387 ms | 22.7 |
| To 4 entries, from 0.5 requests/s (**kept**, with 12 samples instead of 8) | 180 / 387 ms | 173 / 366 ms | 22.3 |

Small pieces hurt a range that is listed and does not grow. `churn` showed that:

| Pieces may shrink when | Splits in 20 s | `list` p50 |
| --- | --- | --- |
| Never (old) | 41 | 672 ms |
| A split has divided the load | | 1,100-1,500 ms |
| And the head's entry count grows | 79 | 1,057 ms. An overwrite of a key in the tree counts as a new entry |
| **And two thirds of the requests insert or append** | 33 | 665 ms |

New keys that are written with a blind put therefore split at the old pace. Samples are spread over 400 ms, because ascending
keys look random within one batch.

Reads need their own rule: the empty index takes 16,000 GETs/s and no write, so it never split. An instance whose reads get
503 now splits by their keys. With it `lookup` p99 at scale 0.1 was 0.7 s instead of 2.3 s; the faster splits are part of that.

The directory changed in the same step and was not measured alone. An instance used to learn one start key per stale route and
then race to write it. It now learns all links of a head, and only the instance that split writes the page.

## Scale 1

| `-capacity=1`, all reads | Publishes answered within 2 s in second 4 / 6 / 8 | Failed publishes |
| --- | --- | --- |
| All of the above | 3 / 105 / 639 | Stopped early |
| Intents count as entries; a head with 503s splits at once, both families in one step; a cached revision routes past a split head | 1,079 / 3,016 / 5,501 | 2,620, the last in second 8 |
| An instance tries the outbox slot that it has in another group first | 3,367 / 5,968 / 5,960 | 14, the last in second 2 |

In the second row, 600 instances entered each new combiner group at once and raced for its lowest slots, with 60,000 refusals per second in all.

| Last row, second | 6 | 10 | 15 |
| --- | --- | --- | --- |
| `publish` p50 / p99 | 463 / 983 ms | 311 / 655 ms | 230 / 548 ms |
| `poll` p50 / p99 | 99 / 911 ms | 76 / 248 ms | 71 / 223 ms |
| Bill | 66 | 40 | 32 |

**The same code had a bad run** with a tenth of the reads: 17% of the publishes failed from second 4 to about second 22. A head was at
its 1 MiB cap, and three flushes or splits were lost in the second in which it recovered, which fits three claims that timed out
while the work was starved of capacity. I did not confirm that. After 25 s nothing failed, and at 40-45 s that run had 191 / 404 ms and a bill of 25.6.

A harsher run shows such starvation: with `-scale 0.1 -load-factor 2 -read-factor 0.1 -capacity 0.3 -warm-up 1s`, the first split took 6 s
for one seed of four. I capped the backoff of a refused PUT at 160 ms and made a congested head sample without pauses. Publishes answered
within 2 s in second 7 went from 0, 769, 1,148 and 985 to 922, 1,121, 340 and 388, and `TestAmbiguousPutIsAppliedOnce` failed. I reverted both.

A trace of the first head in that harsher run then showed the cause. The first 48 commits take about 2 s, because the store refuses most
requests and the combiner is only starting. That is below the 32 per second that the first split required, so sampling found no split and
paused. The combiner then delivered hundreds of commits per PUT, the head reached 1 MiB in half a second, and its readers starved the split.
Four seeds had been too few to see an effect. The share of the publishes answered, with `-duration 9s -tick 1ms`:

| Each row adds to the one above | Seeds | Mean | Worst | Runs below 10% |
| --- | --- | --- | --- | --- |
| Before | 18 | 64% | 5% | 3 |
| A congested head samples without a pause | 9 | 78% | 7% | 1 |
| **A namespace's congested only head splits at any rate** (kept) | 18 | 83% | 48% | 0 |
| A congested head is full at 128 KiB (not kept; the row above has 88% on these seeds) | 9 | 90% | 80% | 0 |

I expected the size limit to be the cure. Without the third row it made the mean worse, 69%. In three alternating series of nine new seeds, with
the changes of `overload.md` too, 5 of 27 runs were below 10% before, and the worst run afterwards had 11%. So the stall is rarer, and not gone.

At scale 0.05 with `-capacity=2` nothing failed. The p50 met its target from 20 s and the p99 from 50 s. The bill was 34 at
10 s, 26 at 30 s, 23.5 at 55 s and 21.3-22.1 from 60 to 120 s. The excess is lost races, the splits themselves, and the LISTs of
combiner groups, which merge by one level per 30 s.

## Twice the load

A loaded database at scale 0.05 with `-capacity=2` answered every operation during 20 s of twice the load, with `publish` at
182 / 509 ms and `poll` at 55 / 268 ms. The `publish` p99 was below 400 ms again after 1 s. Only the busiest heads exceed their capacity in this test.

## Clock skew

| Scale 0.05, `--phase 30s,skew=3m` | `publish` p99 | Lost flushes |
| --- | --- | --- |
| Hints by the wall clock | 562 ms | 259, beside 349 installed |
| **Hint clock** | 355 ms | 1 |
| No skew | 345 ms | 0 |

A stored time is only a lower bound on its writer's clock, so instances can converge on the fastest clock but not on a mean. They
ignore a time that is more than 30 minutes ahead. Otherwise one absurd clock would leave heads in the future, where time would
seem to stand still for every short-lived process.

## What remains

- Pacing is per object, and a store limits a prefix, so reads of many different nodes can starve a flush.
- A tenth of the operations still took a stale route at 15 s.
- An entity whose transactions start at a new key each time can be cut in two once its head is full of small updated values.
