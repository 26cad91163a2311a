# Change feed

## Problem

A consumer needs every change once, and a timestamp up to which it has them all. A commit's timestamp is its sender's wall time, raised
above the head's clock. A sender can be paused for any time, so an idle head can take a commit with a timestamp as old as its clock. No
GET can exclude that; only a PUT does. The current figures are in docs/change-feeds.md.

## Where changes come from

| Option | Verdict |
| --- | --- |
| A log per partition, written by each flush | Not built. It doubles the stored values, costs every user a PUT per flush, needs its own erasure, and has nothing for format 1 |
| A buffer of recent changes at the owner | Not built. It needs the trees as a fallback anyway, and the head's buffer already is one |
| **The trees, without the subtrees that end at or below the position** | Chosen |

I expected a format change. None was needed: pointers have had their highest timestamp since format 1. In the history tree that is the
highest end timestamp, which selects a few more nodes, each for a real change. Owners had to learn to omit old entries from a fragment.

A range deletion is delivered key by key. Compaction replaces it with tombstones, so a single event would depend on when the consumer reads.

## Checkpoints

Request counts are calculated for 1,800 idle heads and one change per second.

| Option | Verdict |
| --- | --- |
| The cursor is one timestamp, and each batch advances all clocks | 1,800 PUTs per second, five times the price of the polling that it replaces. It remains as `IsOrdered`, which is nearly free on busy heads |
| Trust wall clocks after a delay | Loses the commit of a paused sender |
| Advance idle clocks far ahead | Every commit there would wait for that time |
| Idle heads delegate their clock to a shared object | Not built. One PUT per checkpoint, but the first commit in an idle head would first have to write that contended object |
| A cursor of head revisions | Needs no PUT, but superseded versions lose their revision, and it gives no checkpoint |
| **A timestamp for each key range** | Chosen. Each head is read up to its own last commit without a PUT. Checkpoints are paced separately, at 2 PUTs per second |

The ranges also let a batch end inside a head, inside a key's history or inside a range deletion, and make division a cut of the list.
Division by a hash of the key was rejected, because every consumer would read every head.

A busy slug head always has pending intents. The feed stops below the recent ones instead of looking them up: at 600 commits/s
that left 2 status lookups per second.

## Catching up

One pass in key order reads each changed node once. Timestamp order needs a pass per memory budget, because a node with random updates
overlaps every interval: 56,855 GETs against 7,114 for 500,000 updates of a million records. Spilling to disk would fix that, but the library uses no disk.

With the final design, `TestMeasure` in `internal/feed` gave these figures for a new instance and random updates in 10 partitions:

| Updates | Among 500,000 records | Among 5,000,000 |
| --- | --- | --- |
| 100 | 26 GETs, 0.1 s | 26 GETs, 0.1 s |
| 10,000 | 1,505 GETs, 0.5 s | 130 GETs, 0.6 s |
| 200,000 | 3,368 GETs, 0.6 s | 25,700 GETs, 4.3 s |
| 200,000 with `IsOrdered` | 12,776 GETs, 2.4 s | 82,471 GETs, 14 s |

At 6,000 publishes per second in virtual time, 16 consumers of 136 partitions in peer mode had a lag of 261 / 587 ms at p50 / p99, for $2.65 per million commits.

## What each later change gained

Virtual time, one run each.

| Change | Before | After |
| --- | --- | --- |
| Reads outlast their round. My guess that hedged requests made a barrier harmless was wrong: at 6,000 commits/s, a run with two merges stalled some writes for seconds, and with them whole consumers | Lag p99 2,949 ms | 621 ms. Merges stopped stalling in the same interval, so this is not the gain of the change alone; a scripted test isolates it |
| An owner's GETs of an idle head follow the size of the feed | 7,200 GETs per second, calculated | 66 |
| An owner sleeps until a revision arrives | 11 CPU-seconds in the notifier per 50 s of 1,800 idle heads | The whole test takes 78 s for 1,010 s |
| Store-only: the PUT that advances a clock past a committed intent resolves it | $29.98 per million commits | $28.00 |

## An ordered feed over 1,500 partitions

A checkpoint takes a read and a PUT in every idle head, and the next one is planned only after it. The feed worked on 256 heads at once, to bound the memory of their views.
The floor is the settle delay of 400 ms, one GET and the slowest of 1,500 PUTs.

```sh
go test ./internal/lab/bench -v -run 'TestVirtual$' -args -workload=fleet -peers -scale=0.1 -instances=12 -read-factor=0.02 -records=300000 \
  -org-partitions=750 -slug-partitions=750 -set MergeDelay=0 -feed-consumers=1 -feed-ordered -warm-up=10s -duration=20s -seed=S
```

Virtual time, 600 publishes per second. Three figures are seeds 1 to 3. No run had a violation, and the `publish` p99 was 199 to 208 ms in all.

| Version | Lag p50, ms | Lag p99, ms | $ per million commits |
| --- | --- | --- | --- |
| Before | 6,866; 6,764; 6,948 | 7,721; 8,238; 9,093 | 15.26; 15.13; 14.71 |
| A: heads count by the size of their last view, so up to 2,048 small ones are in progress | 885 | 1,228 | 35.49 |
| A with 256 scans at once instead of 32. Not kept | 876 | 1,134 | 35.44 |
| A, and B: at most 2,000 PUTs per second | 996; 993; 989 | 1,363; 1,358; 1,377 | 29.41; 29.47; 29.53 |
| A, B, and C: no read between two checkpoints | 1,101 | 1,608 | 22.86 |
| B and C, with 256 heads | 7,153 | 8,740 | 13.63 |
| B, C, and D: one check for erasures per delivery. 256 heads | 1,980 | 2,757 | 18.65 |
| The same with 512 heads | 1,377 | 2,012 | 20.42 |
| **The same with 1,024 heads** | 1,220; 1,244; 1,223 | 1,884; 1,901; 1,883 | 21.06; 20.57; 21.05 |

**Wrong guess.** I took the 256 heads for the whole cause, but twice as many gave a fourth of the lag. Changes that are buffered for 2 s need a check for erasures, which took a round trip for each batch of 250.
A feed that had once fallen behind by 2 s therefore stayed behind (`TestLateBatchesShareOneCheckForErasures`). That is probably also why version A with B reached a lag of 17 s on six real processes.
If the shared check takes half as long as its result is valid, each batch gets its own again.

**Real processes show no clear gain.** `ledger bench fleet` had 12 instances, `--load-factor 0.3` and otherwise the flags above, on 32 cores that other work kept at a load of 75 to 144. Both versions ran at the same time, with seeds 1 to 3.

| Version | Lag p99, ms | `publish` p99, ms |
| --- | --- | --- |
| Before | 3,681; 5,125; 4,769 | 271; 351; 407 |
| 1,024 heads | 4,293; 4,726; 5,709 | 362; 524; 556 |
| 2,048 heads | 5,110; 5,279; 5,473 | 476; 584; 589 |

Without spare CPU, the burst of calls only delays other calls. Returning to 256 heads above a scheduling lag of 5 ms did not prevent that, and was removed: its `publish` p99 was 342, 436 and 236 ms against 222, 322 and 204.
Its lag p99 was 2,295 against 2,808 ms in the run with the lowest load, 40. At a load of 15 to 30, one run each gave a lag p99 of 3,200 ms against 2,865 ms before, and a `publish` p99 of 270 against 199 ms. The busiest instance used half a core, so the cause of that lag is not known.

**The burst was the cause.** All heads were read and advanced at once, so each owner had over a hundred GETs and then PUTs outstanding beside its commits. A wide ordered feed now **rolls**: each round
reads the heads whose timestamps are oldest, from an age of 0.75 ms per head, and spreads them over its 250 ms. A head without intents counts as read up to the clock that its PUT has stored, which saves the settle delay.
The command above on real processes and 32 otherwise idle cores, with `--warm-up 8s --duration 12s`, in alternating runs with seeds 1 to 3:

| Version | Lag p50, ms | Lag p99, ms | `publish` p99, ms | $ per million commits |
| --- | --- | --- | --- | --- |
| No feed | | | 204; 200; 197 | |
| Bursts | 1,464; 1,395; 1,368 | 2,124; 2,100; 2,024 | 232; 220; 226 | 21.08; 20.43; 20.35 |
| **Rolling** | 1,504; 1,503; 1,514 | 1,661; 1,655; 1,673 | 208; 202; 203 | 20.66; 20.82; 20.82 |

The median is 0.1 s later, and the consumer's instance uses one core instead of 0.7. No run had a violation. The rolling feed has not been measured on a busy machine.
That version stopped at the newest change that it had read, so ten changes per second lagged by up to 2.3 s. It now keeps rolling while a subscription reports another.

Only a clock that idle heads share would lower the lag, the CPU time and the bill together: see "Checkpoints".

## Faults found

- A scan that had selected nothing restarted from its first key after a reclaimed node. Found by reading; it now keeps the last key that it passed.
- The simulation found two. A feed waited for its own wall clock to reach the `Until` of a faster one. A checkpoint that was planned from
  the wall clock became a future timestamp when that clock stepped back.

## Not done

A pending intent whose status object is stalled holds back its whole head, although only its keys are in doubt. With all peer traffic cut
at 600 commits/s, `publish` had a p99 of 2.9 s and the lag one of 5.9 s. The frontier could leave such keys behind, at two cursor ranges per
intent. With 20% of the instances killed per minute the lag p99 was 634 ms, and across a restart of all 1,411 ms.
