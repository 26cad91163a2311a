# A degraded store or zone

Ledger recovered from a lost zone in 2 s, and did far worse under milder faults. Unless a section says otherwise, its figures are from virtual time, with 12 or 30 peers,
600 publishes per second, the standard profile and a deadline of 5 s. Each is one run.

## 1% of the requests get 503 at random

After any 503, a large reply that took twice the lowest median *ever seen* counted as one refusal per 64 KiB. A head of 400 KB was congested after one such reply, and stayed so.

| Rule for a slow reply | `poll` p99 | Failed publishes of 12,000 |
| --- | --- | --- |
| Before | 757 ms | 286 |
| It must also exceed the lowest tail ever seen | 621 ms | 21 |
| **It must exceed the tail of the last 10 to 20 s, and starts no congestion while under a sixteenth of the operations are refused** | Under 200 ms | 0 |

I first blamed the spread of the latency alone: a sixth of the standard profile's replies take twice its lowest median. But these instances had started on a faster store, and a minimum without
an age never accepts a slower one. The last row has two parts because the baseline needs 20 s to follow a slowdown. A queue is drained by the pacing before that.

Copies of PUTs still stop for 2 s after any 503. The `publish` p99 was 141 ms without the refusals and 142 ms with them.

## A third of the members reach the store four times more slowly

One probe is the quicker of two PUTs, so it takes 160 ms on average at 80 to 320 ms, and a fault needed 250 ms. The slow members kept their heads, and the `publish` p99 at the others was 570 ms.
With a series of probes, three runs of three were under 500 ms from 20 s on.

| Option | Verdict |
| --- | --- |
| A lower threshold for one probe | Not built. The distributions overlap, so heads would move when the whole store slows down |
| Compare the members' medians | Not built. An idle member's median is up to 30 s old, so in a slowdown of the whole store every owner would seem slow |
| Members without units probe too | Not built. A store that is always slow would cost each of them PUTs. A head may therefore pass through several slow members, for a few seconds each |
| A series, whose peers' delay is remembered for a minute | In 2 of 40 runs a slow member kept its head. In the one that was traced, each probe had reached mostly slow peers |
| **A series, repeated after 2, 4, ... 60 s while the median is above 100 ms** | 120 of 120 runs moved the heads, and 120 of 120 moved none when all members were slow |

A series ends once three more probes were slow than not, or the reverse. A probe costs 8 PUTs, so a member with units spends about 24 PUTs per minute on a store that is always slow (computed).
