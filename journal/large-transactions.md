# Large transactions

`large-transaction` reads and rewrites 1 (50/s), 30 (4/s) or 200 (0.5/s) random keys out of 10,000 in 100 orgs. The targets are
p99 <= 1 s for 30 keys and <= 2 s for 200 keys. Virtual time meets both, and so did six runs of six on 32 cores
([version-0.1-runs.md](version-0.1-runs.md#one-machine)), the closest with 1.98 s. On 6 cores, **two of four runs missed the 200-key target**,
and so did one of two on a host that was short of CPU. All met the 30-key one.

Figures are in ms. Unless marked as real, they are from virtual time, with 5 ms of network delay per request:

```sh
go test ./internal/lab/bench -v -run TestVirtual -args -workload=large-transaction -scale=0.0025 -warm-up=10s -duration=60s -network-delay=5ms -seed=101
```

A run has about 240 and 30 large transactions, so its p99 is one burst of arrivals, and for 200 keys it is the maximum. The tables
therefore pool 18 seeds (about 4,250 and 550 transactions), from a temporary log of each transaction's steps, with compression off to
save CPU. "Tail" is the mean of the slowest 5%. Repeated runs differ by about 5% in the 30-key tail, and 15% in the 200-key tail.

## Result

The choices were made on seeds 1-18. Seeds 101-118 were run only afterwards. No run had a violation.

| Seeds 101-118 | 30 keys, p50 / p99 | 200 keys | Runs with a 30-key p99 above 1 s | PUTs, GETs and $ per million commits |
| --- | --- | --- | --- | --- |
| Before (51f3526) | 493 / 2,143 | 913 / 4,626 | 17 of 18 | 10.9, 21, $64 |
| After | 263 / 635 | 376 / 1,235 | 0 | 9.1, 29, $57 |
| After, no network delay | 237 / 575 | 335 / 967 | 0 | 9.0, 27, $56 |
| After, load factor 1.5, 12 seeds | 291 / 966 | 471 / 1,821 | 4 of 12 | 9.8, 33, $62 |
| After, load factor 2, 6 seeds | 358 / 2,876 | 854 / 8,106 | 5 of 6 | 11.4, 44, $75 |

Real runs of `ledger bench large-transaction --scale 0.1 --duration 120s --json --seed N`, with the 30 instances and 3 storage nodes
confined to 6 cores of a busy machine. Every transaction succeeded.

| Seed | 30 keys, p50 / p99 | 200 keys, p50 / slowest of 50-62 |
| --- | --- | --- |
| 1 | 263 / 738 | 468 / 1,332 |
| 2 | 260 / 714 | 508 / **2,152** |
| 3 | 255 / 684 | 532 / 1,714 |
| 9, the worst of seeds 1-18 in virtual time: seven 200-key arrivals in 2 s | 252 / 837 | 464 / **2,461** |

Virtual time, seeds 1-3, with and without the protocol changes (the split is in both):

| Workload | Without | With |
| --- | --- | --- |
| `fleet`, publish p99 | 355-364 | 349-360 |
| `publish-checked`, p99 | 427-457 | 433-464 |
| `abandoned`, p99 of an overwrite | 1,173-1,273 | 1,258-1,299 |
| `hot-counter`, p99 | 354-449 | 408-427 |
| `hot-closure`, commits/s | 25.7-29.2 | 27.6-28.3 |

## After the general rules for conflicts

[Those rules](conflict-progress.md#waiting) replaced the wounding that is described below, and made this workload slower. Means of each run's p50 / p99 over seeds 1-16, with `-tick=1ms`:

| Design | 30 keys | 200 keys |
| --- | --- | --- |
| `ea88b77`, before them | 266 / 669 | 385 / 976 |
| With them | 275 / 760 | 431 / 1,138 |
| **Look up each wide writer as soon as its head is read**; two batches | 264 / 804 and 267 / 782 | 386 / 1,224 and 377 / 1,073 |
| The same, and the older attempt aborts a younger one that has a hold | 268 / 709 | 395 / 1,096 |

The medians had lost one round trip, because the status lookups waited for the slowest of 180 GETs. The tail has not recovered: an attempt aborts itself behind an older one
that waits for any younger one, which is seldom a cycle. The last row is more exact, but fewer `generated` seeds passed with it, 3 of 7 against 5. On 8 seeds, a GET beside
every PUT of a head with wide locks cost 7% and helped only the single-key writers, and four waits before a read instead of two made the tail worse.

## Short holds

Traces of the slowest transactions showed two costs. Each head took 3.5 PUTs per second, so the slowest of 87 prewrites lost three or
four races. And the waiters of one commit woke together, prewrote into each other, and stayed deadlocked until a 400 ms timer expired.

| The final design, without one change (seeds 101-118) | 30 keys, p50 / p99 / tail | 200 keys |
| --- | --- | --- |
| Final | 263 / 635 / 578 | 376 / 1,235 / 1,011 |
| One early split into 8 heads, between the rewritten keys | 346 / 1,019 / 905 | 509 / 1,780 / 1,579 |
| Wound on a hold, instead of at an age of 400 ms | 263 / 779 / 646 | 370 / 1,676 / 1,424 |
| Probes at 5, 30 and 55 ms into a PUT, instead of one at 25 ms | 286 / 703 / 634 | 414 / 1,239 / 1,080 |
| Repair at once behind a committed blocker, without storing a rejection | 262 / 723 / 619 | 375 / 1,144 / 1,065 |
| Poll a blocker every 15 ms instead of 60 | 262 / 685 / 617 | 377 / 1,215 / 1,063 |
| Resolve 400 ms after the commit, from a reloaded head | 260 / 677 / 614 | 377 / 1,206 / 1,088 |
| Duplicate the GETs of a read of 8 or more keys | 286 / 658 / 607 | 420 / 1,117 / 989 |

Only the first two are clearly above the noise by themselves; the probes and duplicates also lower the medians.

**Wounding on a hold.** The youngest member of a cycle waits for an older one, and an older one waits for it. So a wide attempt records a
hold when it waits for an older attempt, and an older waiter, which polls that status anyway, wounds it on seeing the hold. This needs no
new record and no timer, and finds cycles of any length. It also wounds some attempts that are in no cycle, since the hold stays after the
wait, and a locked retry has one from its start. An older waiter now waits for the expiry of a wide attempt that died without a hold.

**Why a blocked prewrite may be given up.** If the blocker has committed a write to a key that the prewrite read, and the read did not
observe it, every copy of that prewrite is blocked or rejected for ever. So the repair's prewrite is the only one that can place an intent there.

The costs: for 400 ms longer, a reader of such a key needs a status lookup. A range of 128 entries can become 8 heads, which never merge.

Options that were not kept, on seeds 1-18 or 1-12, p99 for 30 and 200 keys. Each pair shares a base, but the rows do not:

| Option | With it | Its base |
| --- | --- | --- |
| Wait-die at once, no network delay | 778, 1,355 | Wound on a hold: 660, 1,114 |
| Wait-die after 150 ms behind a 30-key attempt, no network delay | 742, 1,276 | The same |
| Split by 16 sampled keys | 842, 1,812 | One split at 8 rewritten keys: 659, 1,423 |
| Split again whenever a head has 8 rewritten keys | 777, 1,878 | 16 sampled keys: 869, 2,051 |
| Up to 12 rounds of waits for older wide writers | 667, 1,365 | Two rounds: 660, 1,171 |
| Delay the resolves of aborted attempts too (load factor 1.4, 10 ms of delay) | 951, 1,638 | 989, 1,792 |

Wrong guesses:

- Smaller heads are always better. Repeated splits had the fewest lost races, but a prewrite that meets a split takes about 250 ms.
- Delayed resolves need no GET. From the prewrite's revision, they raised the lost races from 3,900 to 6,100 per run.
- The extra GETs would hurt real processes that lack CPU. Without duplicates and with one probe, one real 35 s run had a median of 577
  for 200 keys, against 509.

## Earlier designs

1. Optimistic attempts with locking retries collapsed: 9% of the 200-key transactions succeeded.
2. Waiting for writers before reading, with no intents held, gave a p99 of 14 s.
3. Advisory locks that queue behind intents, and a 2 s expiry above 32 partitions, gave about 5.5 s and 10 s (1.4-1.7 s and 1 s at
   load factor 0.4). `CombineRate` 0 or 12 was worse or no better.
4. Repair, described from here on, gave about 2 s and 3.5 s, and met both targets at load factor 0.4.
5. The changes under [Short holds](#short-holds).

### The bottleneck before repair

Other writers change the keys of a 200-key transaction about 3 times per second, and its prewrites take 200-400 ms. So the first
attempt usually met a stale read and discarded 87 prewrites. The locked retry then held its keys for two more rounds over all heads.
Two such transactions share a key with probability 98%, and one shares a key with 45% of the 30-key ones, so that time is serial.
Also, 16,273 requests of one run went through outboxes: among 87 heads some lose three races by chance, and start combining.

### Repair

| Change | Reason |
| --- | --- |
| Repair: keep the intents, run the closure again, prewrite only the rejected partitions | One round over all heads instead of three |
| A repairable attempt prewrites its status object too | A stale read in the flip would abort everything |
| It polls its status while it prewrites. A failed wide attempt records its abort | A wounded attempt stops at once, waiters do not wait for its expiry, and the flip has a recent revision |
| Wound a wide attempt from an age of 400 ms (since replaced). A repairable one expires after 2 s | Most blockers are not in a deadlock, and are about to commit |
| After two rounds, keep waiting for older wide writers before reading (since removed) | Otherwise the same wait happens with intents held |
| On a head with a wide attempt's locks, ignore five lost races and always probe | No backoff or combining by chance |

The price of the longer expiry: a writer that dies with a repairable attempt of 8-32 partitions blocks its keys for 2 s instead of 1 s.

Repair helps only if the new run has the same reads and writes outside the rejected partitions, as with updates per key. A closure
that writes a sum of all its reads elsewhere falls back to a new attempt. The workload has no such closure, so that case is not measured.

**Why an intent is never replaced or extended with writes.** A reader gets a head, and later the status. If the intent changed in
between, the reader would return the old writes as committed. Its second pass would not notice, because validation accepts every
version of an attempt that the reader has observed. The same argument exposed a bug in `planParts`: loads on either side of a split could plan two
prewrites into one head. It now plans again. The bug was found by reading; the test covers the case of one key in both parts.

### Options for repair

These runs used `-scale=0.01 -warm-up=3s -tick=1ms`. "Final" is the design of step 4.
Seeds 1-3 pooled (781 and 92 transactions, warm-up included), p50 / p90 / p99. A star means that one of the three runs
exceeded its limit of 60 s of real time; its figures cover only the transactions that had finished.

| The final design, and one change | 30 keys | 200 keys |
| --- | --- | --- |
| Final | 452 / 825 / 1,892 | 848 / 1,969 / 3,253 |
| No repair (and so no status polls) | 620 / 2,283 / 5,573 | 2,902 / 7,086 / 9,308 |
| No status polls | 465 / 1,001 / 2,890 | 877 / 2,480 / 5,041 |
| No further waits for older writers | 486 / 942 / 2,396 | 920 / 2,420 / 6,091 |
| One round of waits for all writers | 430 / 861 / 2,024 | 740 / 1,922 / 4,245 |
| The same, with the probe after 5 ms | 429 / 831 / 2,033 | 813 / 2,281 / 4,859 |
| No splits | 503 / 1,020 / 2,784 | 1,111 / 3,282 / 5,142 |
| No forced probe, wound at 500 ms | 530 / 1,284 / 2,457 | 1,312 / 2,873 / 6,946 |
| No forced probe, wound at 250 ms * | 601 / 2,790 / 9,138 | 1,764 / 14,329 / 17,749 |

The earlier base had repair, status polls, a wound age of 500 ms, and ignored the lost races of wide requests only.

| The earlier base, and one change | 30 keys | 200 keys |
| --- | --- | --- |
| Earlier base | 476 / 1,270 / 3,725 | 1,052 / 3,256 / 5,726 |
| Five rounds of waits for all writers | 536 / 1,378 / 3,269 | 1,369 / 6,714 / 11,177 |
| Do not wait for much smaller writers | 552 / 2,049 / 5,933 | 1,016 / 5,439 / 8,790 |
| With recorded aborts from here on. One round of waits * | 538 / 1,987 / 11,387 | 1,138 / 5,404 / 17,745 |
| Wound at 250 ms | 490 / 1,110 / 2,436 | 961 / 2,649 / 4,904 |
| No combining and no backoff at all | 429 / 961 / 2,535 | 870 / 2,487 / 3,656 |
| Wait-die after 150 ms | 506 / 1,138 / 3,145 | 1,077 / 3,165 / 4,528 |
| Wound at 250 ms, wide prewrites count less towards a head's rate | 489 / 1,198 / 2,682 | 1,188 / 2,969 / 4,177 |
| The last two together * | 629 / 2,733 / 11,370 | 1,941 / 12,471 / 14,371 |

On seed 1 alone, p99 for 30 and 200 keys: repair by itself 4,383 and 5,473; no combining and no backoff by themselves 7,465 and 8,591;
no waiting before reads, on the earlier base, 8,837 and 10,752.

Wrong guesses:

- Repair would make waiting before reads unnecessary. Waiting with intents held builds chains of waiters and deadlocks.
- Splits hurt because they add participants (87 become about 125). They help, since each head has fewer races.
- Ignoring lost races is free. It also kept `ConflictScore` at 0, which turned the probes off, and was slower until they were forced.
- Wait-die would prevent the convoys. It repeats whole rounds of prewrites, and two of its four variants exceeded the time limit.

## Lower bound

A model with an ideal lock manager grants keys in arrival order, has no single-key writers and no aborts, and holds a transaction's keys
for a fixed time. It bounds designs that queue in that order. 135,000 Poisson arrivals:

| Hold time for 30 and 200 keys | p99, 30 keys | p99, 200 keys |
| --- | --- | --- |
| 210, 210: the slowest of many GETs, the slowest of many PUTs, and a flip, with no lost race | 500 | 580 |
| 300, 400 | 1,040 | 1,310 |
| 360, 450: about the median latencies of step 4 at load factor 0.4 | 1,380 | 1,710 |
| 400, 550 | 1,920 | 2,400 |

So the store's latency permits the targets, but the 30-key target needs hold times below about 300 and 400 ms, with a free handover.

## What remains

Two 200-key transactions almost always share a key, so a burst of them commits one at a time, about every 400 ms. Four or more in 2 s
can exceed the target. Real processes add to each turn: a request costs about 1.2 ms of CPU in the instance and the store together, and a
200-key transaction sends about 1,000 in two bursts. Its median is about 500 ms on 6 cores, against 335-376 ms in virtual time. Runs on
more cores are not measured.

Next, in order of expected gain:

1. Let the waiters of one attempt see each other, for example in its status object, so that they wake in order. Now they collide, the
   winner loses about 150 ms, and each loser repeats 170 prewrites.
2. Repair a rejected partition while other prewrites are still in flight.
3. After a wait, reload only the heads that conflicted.
