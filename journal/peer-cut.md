# Commits without any peer traffic

## Problem

A cut of all peer traffic passed with 60 instances, and stopped every publish with 600. The counters of that run show four causes.

| Evidence, per second | Cause |
| --- | --- |
| 16,000 downloads of a head | A caller read each head for its plan, and polled it for each result |
| 85,000 node misses. The store sent 12 GB | Callers checked absence themselves. A read also prefetched the nodes of a cached head before the budget refused it, 228,000 times with retries |
| The sampled errors name `outboxes/0/` | All inboxes are in one directory, which is one shard of the stand-in and one prefix of S3 |
| One instance received 4,400 posted requests, and had 680 MiB | Callers that gave up on the inboxes raced, which turned combining on |

## Options

Full load is 6,000 publishes per second on 135 heads. An instance writes one head every 6 s, so it can neither share requests nor keep that head's nodes.
A publish needs three messages: the Prewrite, the Commit and the Resolve. Only the last option was built. The others are estimates.

| Option | Requests per second | Verdict |
| --- | --- | --- |
| Put commits under the byte budget | | At 400 KB each, 64 MiB/s allow 170 publishes |
| One object per caller, which every owner polls each 150 ms | 540,000 GETs | Too many |
| One object per caller and owner, found by LIST | 1,350 LISTs of 600 names | The cost grows with the fleet, and no object can be deleted |
| 24 relays that bundle the messages of 25 callers each | 9,000 PUTs, and 130,000 GETs with the replies to all 8 calls | Two more round trips, and relays need a failover |
| All 8 calls of a publish through shared slots | 36,000 PUTs, before lost races | Twice the PUTs that the stand-in has served |
| **Three calls through shared slots, with replies and a partial view in one object** | 24,000 PUTs, 87,000 GETs | Chosen |

A mailbox carries the ordinary calls of peer mode, so reads in a transaction, replays and status lookups need no code of their own. The plan and the first read of the
idempotency record take the partial view in the reply object. An older revision there can only make a call retry. The owner checks absence.

The inboxes remain, because version 0.2 and store-only instances use them.

## Results

Virtual time, `--api table`, seconds 6 to 12 of a cut, one run each. Requests and bytes are per publish, and include those of the admitted reads.
In the limited stores, each server has the given request rate and answers 503 beyond it.

| Scale | Code | Store | Answered | p50 / p99, ms | GETs | PUTs | KB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.1 | Inboxes | Unlimited | 100% | 813 / 1,315 | 22 | 3.6 | 811 |
| 0.1 | Mailboxes | Unlimited | 100% | 1,088 / 1,636 | 16 | 3.8 | 344 |
| 0.4 | One directory per mailbox | 22 servers of 3,600 | **97.5%** | 1,736 / - | 15 | 5.1 | 185 |
| 0.3 | One directory per slot | 17 servers of 3,000 | 99.9% | 1,449 / 2,998 | 14 | 4.1 | 180 |
| 0.2 | Final, with 2,000 records per org and `-cores=0.5` | 11 servers of 3,300 | 100% | 1,085 / 1,644 | 16 | 4.2 | 207 |
| 0.05 | Final, with 600 members; seconds 5 to 10 | Unlimited | 100% | 1,066 / 1,613 | 22 | 4.2 | 530 |

Without reads, in `TestPublishInPeerCutCostsFewSmallRequests`, a publish took 400 KB, 4 heads and 2.7 nodes before, and takes 53 to 64 KB, 0.01 heads and 0.26 nodes now.
The count of requests did not change. A small fleet pays for the reply object and the slower polls: its p50 in a cut rose by 275 to 425 ms.

With 30 real processes on a saturated host, and the read budget of 600 members, 93% of the publishes in seconds 10 to 20 were answered, with 230 MiB. Every failure
arrived in the last 3 s, so it ran while the retries of 5 s of reads returned. Reads now return gradually. In virtual time with `-cores=0.22`, the `publish` p99
of the next 10 s fell from 1,169 to 298 ms, and 2.5% of the polls failed instead of none. Two more runs with real processes followed. In one, the host failed 28% of the publishes
before the cut, and 65% during it. The other had 18 processes and a lag of 400 ms at the 99th percentile. It answered 99.7%, with a p50 of 2.3 s and 215 MiB, and recovered in 2 s.

## Wrong guesses

- I took one directory per head as spread enough. A few of those hash to one server.
- The polls first followed the store's 97th percentile, like other intervals. When a disk stalled for 0.6 s per request, half of the publishes had unknown outcomes.
- Isolated reads in a transaction still went to replicas, and so downloaded heads. The first tests had no replicas.
- Any traffic in the inboxes first opened a mailbox too. That slowed a flapping member of a small fleet, so it now takes over 64 members and 8 inboxes.
- An erasure overwrote every mailbox object, and one on a slow link never won that race. It now skips an object whose earlier entries are gone.

## Not done

- S3 gives a prefix that has been idle about 3,500 PUTs per second, and adds capacity gradually. A sudden cut of a large fleet there would be throttled at first.
- A transaction that reads a range downloads the head, as it does with a working network.
- Node fetches had no bound on their bytes in flight, until [a later fix](bug-node-fetches-unbounded.md).
