# Progress under conflicts

All figures are from virtual time, on a store of 20-80 ms unless a seed of `generated` draws another. Most are single runs.

## Problem

| Load | Before | Cause |
| --- | --- | --- |
| 8 writers of the same 4 keys in 4 partitions | First commit after 4.4-5.9 s, up to 10.5 s | The oldest wounded one blocker at a time, and another took the key. A narrow attempt did not record its own abort, so its waiters waited for its expiry |
| A rewrite of 120 keys beside 12 single-key rewrites per second | Up to 10.4 s | Live attempts expired. Advisory locks blocked older transactions too |
| 20 adds per second, with more writes in another partition | 20 s timeouts | The add became an intent |
| 8 consumers and 50 appends per second on one range | Append p99 7.9 s | A stream of younger locks |
| 4 disjoint transactions of 4.8 MB | 16 of 20 refused | Each filled one head that the others needed |
| 16 MB of values on 100 Mbit/s beside a busy writer | 85,000 PUTs and a timeout | The watermark passed during each upload |
| 15 MB on 20 Mbit/s | No PUT finished | Hedges shared the link with the PUTs that they hedged |
| One writer at 150-400 ms beside a busy one | 4 of 5 timed out | Only a PUT that wins turns combining on |

## Waiting

`large-transaction` judged these options. The figures are means of the p99 of seeds 1-5 and 9, in ms. Repeated runs differ by up to
40% for 200 keys, so only the large steps mean something. Each row builds on the one above, except the first three.

| Rule | 30 keys | 200 keys |
| --- | --- | --- |
| Before: wound-wait, and wounding on a hold for wide attempts | 612-631 | 1,013-1,055 |
| Wait-die, one poll at a time, immediate resolves | 1,395 | 2,520 |
| The same, dying after 250 ms | 1,010 | 2,135 |
| Abort itself once the older blocker has a hold | 1,156 | 1,654 |
| Repairable attempts start despite known blockers, and expire after 2 s | 863 | 1,609 |
| Overlapping polls, and resolves 400 ms after the commit | 725-777 | 1,081-1,498 |
| Only a hold from after the attempt's start counts | 929 | 1,481 |
| **Each run, not each call, may wait twice before it reads** | **774** | **1,105** |

So the general rule costs 30-key transactions about a quarter in p99. It replaces the wound timer of 120 ms, the separate rule for wide
attempts, and their polls of their own status. Repair stays: without it, one of three seeds missed both targets.

Wrong guess: three seeds suggested that delayed resolves gained nothing, and they were deleted. Six other seeds showed the loss.

## Overload

Serving the oldest first fixed every load in the first table that is about waiting, and collapsed under `generated`. Each transaction reached
its turn just before its deadline, and all waiters polled all older ones. Commits of the conflicting kind in the two overload steps:

| Seed | Unbounded queue | At most 3 queued, the others back off |
| --- | --- | --- |
| 1004 | 11 of 164, up to 785 requests/s | 48, 343 requests/s |
| 1009 | 31 of 135, 374 requests/s | 55, 304 requests/s |
| 1010 | 5 of 142, 2,100 requests/s | 22, 1,194 requests/s |

Traces then showed four more faults:

- A member that failed rejoined with its old priority, wasted the run of the next, which then did the same. A transaction now goes last, 8 times.
- A queue whose first member looked expired counted as empty, and 20 joined. Only that member is omitted now.
- A large transaction counted the queues of all its keys, and never found them short. The length is now the longest chain on shared keys.
- Joining behind a single lock kept a queue alive at low load, since a turn takes about 6 round trips under combining and a race 2 or 3.

## Adds

An intent holds a computed sum, so it keeps its key for two round trips. The status object is now the head with the contended add, where any
count of adds share a PUT: p50 400 ms instead of timeouts. A first version counted a key as contended for 1 s. After one stall of that length
all adds became intents, and stayed so.

Adds to contended keys in two partitions still take turns in one of them. Intents that hold deltas were designed and not built. A version's
value then depends on every pending delta that can commit below it, so a reader would have to push those attempts with PUTs, or return a
value that the history later lacks.

## Large transactions

| Option | Result |
| --- | --- |
| Renew the lease for as long as the attempt lives | An attempt that was stuck on one head blocked its other keys until its deadline. It now renews only after progress, or while it waits |
| Upload under a future base revision | Not built: a merge could make a refused request applicable again, and an idle head would never sweep those objects |
| **Upload first, under a hold per head; the head checks each reference against its reclaim horizon** | One upload across watermarks and attempts |
| **Treat the space for intents as a lock** | All 20 disjoint transactions commit, by the rules for any conflict |

## Slow links

A busy writer reads nothing but its own replies, so a starving one needs another object to signal it. The busy one reads that once per 16
revisions. The first version signalled after a request had missed 24 revisions, which never happened for an instance without latency
samples: the watermark ended the request after 12. Pausing the busy writer instead of combining was rejected, since each slow commit would stall it for a second.
