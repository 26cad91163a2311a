# Commits collapse at full load when the peer network is cut

**Open on slow hosts, and on a saturated store.** [Real machines](full-load-of-version-0.6.md#the-fourth-run) answered 98.1% at `d717700d`, and 99.8% or more at `e7847859` on faster hosts. No answer was wrong, and no commit was lost. Version 0.6 has [a larger mailbox with admission](mailbox-capacity.md), and
[members no longer race a live owner](bug-isolated-members-race-owner.md). With those, real machines answered 65% in the first fault, which led to [less work for the owners](mailbox-owner-load.md) and [fewer unknown outcomes](bug-mailbox-commits-stay-in-doubt.md).
[A later change](mailbox-overload.md) steadies the admission on a saturated store.
Except for [the last section](#why-the-models-still-fail), the rest of this page describes version 0.5, whose full load answered 37% in the first fault below, and 68% and 22% in the second.

**How it showed.** At a71eaea4, with 600 instances, 40 heads and 2 billion records on real machines:

| Fault | Publishes answered | Per second |
| --- | --- | --- |
| All peer traffic cut for 20 s | 23%, falling from 4,200 to 500 per second. 27% of the failures were unknown outcomes. An instance reached 301 MiB | 98,000 GETs with 6.8 GB, 30,000 PUTs of which 15,000 lost a race, and 18,000 calls in mailboxes |
| A third of the members cut off | 84% at the others, and 40% there | 83,000 GETs, and 12,000 PUTs of which 2,800 lost a race. Owners used 90% of a core |

Version 0.4 answered 100% in the first fault, with 135 heads. The same commit answers 100% at a twentieth of the load in virtual time.

**Cause of the first row.** Each poll, and the plan of each transaction, downloads the head's reply object, which had all replies of the last second. The bytes of one mailbox therefore grow with the square of its calls,
and the heads are now 3.4 times as busy. At 450 calls per second, one object needs 62 MB/s from one storage node. If that node has less, the heads beside it become slow too.
The owner's estimate of the round trip then rises, the retention with it, and so the size of the object. The fleet's downloads rose from 3.4 to 10 GB/s during the fault.

**Partial fix.** Beyond the newest 32 KiB, a reply stays for 400 ms. Smaller reply objects do not change. A caller that misses its reply posts the call again after 2 s.

One mailbox with 600 callers and 450 calls per second in virtual time, one run each:

| Change | MB/s | p99 without a limit | With 50 MB/s | With 37 MB/s |
| --- | --- | --- | --- | --- |
| None | 62 | 1.1 s | Most calls time out | The same |
| Polls start later and are three times as far apart | 55 | 1.2 s | Most calls time out | The same |
| **400 ms**, here for all replies | 32 | 1.1 s | 1.1 s | 1.1 s |

A fleet of 150 instances with 450 publishes per second, for 10 s, on a store whose one server has a limit:
`TestVirtual -workload=fleet -peers -api=table -scale=0.075 -instances=150 -records=1 -read-factor=0.002 -set=TargetDemand=5000 -tick=1ms -warm-up=6s -phase=10s,peer-cut -phase=1s -servers=1 -request-rate=1000000 -queue-delay=5s -server-bandwidth=120e6`.

| Publishes answered, one run each | No limit | 140 MB/s | 120 MB/s |
| --- | --- | --- | --- |
| Before | 100% | 59% | 23% |
| **Now** | Not run | 99.7% | 99.1% |

I chose those limits just below the fleet's demand, so the match with the real 23% is a coincidence. The fix halves the demand, and the collapse below that demand remains.

**Wrong guesses.** Too few slots: at 450 calls per second, 30% of the PUTs of the 64 slots lose a race, and every call still succeeds. A stronger compression of the reply object saved about 5%.
The first runs with `-server-bandwidth` showed nothing, because `faultstore` did not charge the bytes of GETs to a shared server. That is fixed.

**What remains.** Three busy mailboxes on one storage node still collapse. Several reply objects per head would divide the bytes and spread them over the nodes. That is not built.

The second row probably has another cause. The calls in mailboxes reached their full rate only after 5 s, and the fleet loaded 24,000 to 60,000 nodes and up to 4,300 heads per second. A connected owner opens its mailbox for calls only once
posted requests fill over 8 slots, and until then the isolated members read heads and nodes themselves. With `peer-cut=33`, the command above answered every publish at the connected members,
and 88% and 100% at the others in two runs, with all failures in the first 3 s. It has no large trees, so it does not reproduce that row.

Not traced either is the p99 of 1.0 to 1.3 s that paused owners caused in the same run, against 240 to 340 ms in virtual time at a twentieth of the load.

**Tests.** `TestMailboxOfBusyHeadNeedsTwoThirdsOfStorageNode` covers that fix. `TestThreeBusyMailboxesShareOneStorageNode` passes in version 0.6, and
`TestMailboxOnSaturatedStorageNodeRefusesCallsBeforeTheyAreSent` is the expected failure.

## Why the models still fail

Real machines pass both cuts, and their models often do not. Each model has a limit that the full load lacks. Every row is one run at `26821ea6`. The changed flags serve only this diagnosis.

| [Model of the complete cut](mailbox-capacity.md#results) | Publishes answered | Unknown | Median, ms | Store requests per publish | Refused by the store |
| --- | --- | --- | --- | --- | --- |
| As it is | 95.5% | 0.01% | 2,437 | 21.6 | 2.6% |
| With `-storage-base-load=0 -set=MergeDelay=0s` | 99.98% | 0 | 1,398 | | 0.03% |
| Real machines | 99.98% | 1 of 120,000 | 1,402 | 25.4 | 0.01% |

The library sends no more requests in the model. But its base load, which was chosen to make version 0.5 collapse, leaves links of 50 to 90 MB/s, and their queues lengthen each call.
The mailboxes' admission then refuses a part of the transactions before they send anything, and the goodput stays at 90 to 98% in each second. That is the intended answer to an overload, and no collapse.
The model also failed 13 to 20% of the publishes for 2 s, 8 s after the cut. Its `TargetDemand` of 2,000, five times the default, had let the two org heads merge.

| [Model of the cut third](bug-isolated-members-race-owner.md#measurements) | Publishes at connected members | Unknown | Moves of a head from a slow owner |
| --- | --- | --- | --- |
| As it is | 98.8% | 0.22% | 5 |
| Again, with [an earlier detection of surges](bug-overload-causes-failover.md), which is unrelated | 100% | 0.10% | 3 |
| With `-org-partitions=2 -set=MergeDelay=0s` | 100% | 0.00% | 1 |

That `TargetDemand` keeps its one org head from splitting at 600 commits per second. The failures at connected members came 1 to 4 s after two of the moves, so this is [the head that keeps moving](bug-overloaded-head-keeps-moving.md).

**Before finalization.** A mailbox has no groups until format 4. On a third of a storage node it then answers about a third of its calls. `TestThreeUngroupedMailboxesShareOneStorageNode` is the expected failure.
