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

## A large rewrite beside small writers

120 keys are read and rewritten, and 120 more written without a read, beside 12 single-key transactions per second. About 1 in 100 took over 3 s.
Traces showed up to 1.7 s in waits and repairs that could not succeed, and then a locked attempt that a stream of younger intents blocked on its unread keys.

| Rule, each on top of the last | Transactions | p50 / p97 / slowest, ms |
| --- | --- | --- |
| Before: lock at once only behind two pending small writers | 539 | 1,540-1,596 / 2,509-2,544 / 4,062 |
| Lock at once behind any small writer that may be running | 142 | 1,382 / 1,870 / 2,755 |
| Lock the written keys too | 145 | 1,300 / 1,851 / 2,611 |
| **Also if a prewrite meets the first such writer** | 144 | 1,247 / 1,843 / 1,981 |

The small transactions kept their median of about 555 ms.

## The oldest of eight writers

In about 1 of 100 rounds the oldest writer started over. Its Prewrite had been blocked for a second, and applied just before the watermark dropped its result.

| Time to the first commit, 720 rounds | p90 / p99 / slowest, ms |
| --- | --- |
| Before | 1,708 / 2,325 / 3,883 |
| The intent shows the success | 1,479 / 2,053 / 2,364 |
| **And a request places advisory locks at its first wait, not its second** | 1,290 / 1,643 / 2,051 |

## Shorter turns

Commits of the most contended kind in the overload steps of `generated`. Runs of one seed differ by 30% or more, and some end at another rate.

| Rule | Seed 1004 | 1009 | 1010 | 3009 | 3010 | 3024 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 42 | 49 | 28 | 14 | 191 | 36 |
| No repair unless most partitions have reads | 34 | 53 | 17 | 14 | 173 | 35 |
| Lock after one wait for writers | 43 | 53 | 24 | 16 | 198 | 21 |
| The older attempt aborts a younger one that has a hold | 47 | 43 | 22 | 20 | 198 | 14 |
| A queued transaction tries two PUTs before it posts to a combiner | 43 | 52 | 21 | 19 | 182 | 51 |
| **It posts, and tries them meanwhile** | 51 | 59 | 30 | 26 | 211 | 55 |

Two more runs of the last rule gained less, about 15%. It does not help a wide kind that starves: seed 3049 answers 0-2 of 27 such transactions, which take half of their timeout alone.
Reading the head from the last poll, instead of a further GET, gained nothing measurable.

With dedicated status, 300 closures on one key committed nothing for 6 s. All had read the first value. They waited behind each other and placed advisory locks, although
the head would reject each. A blocked attempt now checks its reads first, and they commit 2 to 5 in every second from the start. That is still far below the 20 of colocated status.

## A race that turned into a queue

`hot-closure` sometimes fell from 30 commits per second to 4, and writers timed out: 2 of 12 runs averaged under 20. A racing Commit that the watermark passed twice counted as failed, and took a lock.
That delayed others past the watermark, which took locks too. Such a Commit now counts as another lost race. Thirty runs then had 27.8 to 32.4 commits per second, and no timeout.

## Progress failures in the simulation

| Seed | Cause | Change |
| --- | --- | --- |
| 52487 | No cache retained a head, so each excerpt served only its own key. The parallel reads of a transaction share an excerpt, so 100 keys took 199 round trips | After three expired excerpts a session reads whole heads |
| 274 | A caller's clock was 45 minutes ahead of the owner's, which dropped each of its holds as expired | A hold from the future lasts 4,096 revisions |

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

One of those 20 was still refused in 2 of 13 runs. Each fills a head, and the last waited for more than the 1 s that a write gave a flush. A write now waits
for up to a third of its timeout. Finding the blockers compared all pairs of items: two rewrites of 4,096 keys took 680 ms of CPU, and take 8 with a sorted set.

## Slow links

A busy writer reads nothing but its own replies, so a starving one needs another object to signal it. The busy one reads that once per 16
revisions. The first version signalled after a request had missed 24 revisions, which never happened for an instance without latency
samples: the watermark ended the request after 12. Pausing the busy writer instead of combining was rejected, since each slow commit would stall it for a second.
