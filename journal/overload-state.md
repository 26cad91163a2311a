# One overload state

## Problem

At full load, several faults outlasted their cause. An owner reached 320,000 goroutines and 5.4 GiB, a cut of all peer traffic stopped 99.9% of the
publishes, and combiners received 6.5 requests for each one posted. The controllers also misfired: a slow store got reads refused, and 3% of random
refusals tripled the read latency. `docs/internals/overload.md` has the resulting rules.

| Before | Now |
| --- | --- |
| Budgets for hedges, read repeats and write repeats; a fixed backoff for owners | One budget |
| Lag samplers in admission, the mesh and the combiner | One |
| Limits per connection, per method and per instance, checked in the handler | One, checked on the frame header |
| Saturation with a tolerance; a pacing interval with three update rules | A share of refusals, for the store and for one object, and a growing latency |

Three rules are new: the byte budget of fallback reads, the backlog of a head, and the combiner's published lag. The named constants of these mechanisms
are therefore no fewer than before: about 100 in both.

## Reproduction

Virtual time had no CPU, and so none of these faults. `TestVirtual -cores=F` now queues each instance's operations, messages and store requests.

With real processes: `fleet --scale 1 --top-orgs 1 --records 1 --instances 12 --peers --node-bandwidth 60000000`, with the instances on four cores of a
busy machine. Two alternating runs each. The new runs still had the backlog mistake below.

| | ab1da0b | New |
| --- | --- | --- |
| 12 s at four times the load: publishes answered | 28%, 17% | 54%, 26% |
| Unknown outcomes | 2,350, 2,071 | 80, 66 |
| Peak memory, MiB | 384, 531 | 191, 216 |
| Publishes answered in the next 15 s | 79%, 70% | 98%, 99% |
| Publishes answered from 10 s into a peer cut | 72%, 94% | 100%, 100% |

## The bounded server

`net/rpc` starts a goroutine before any code of ours sees a request, so the transport now dispatches calls itself. The priority and the timeout are in the
upper bits of the sequence number, which version 0.2 repeats unchanged. That needs no protocol version and no further byte.

A refusal must be final, or each refused Commit needs an Abort, which costs the owner as much as the Commit. TLS does not duplicate a message, so it is.
The test transports do, and report a duplicated request as merely overloaded.

`-scale=1 -top-orgs=1 -instances=24 -peers -cores=0.4`, 8 s at four times the load, one run each:

| Each row changes the one above | Publishes | Polls | Unknown | Recovery |
| --- | --- | --- | --- | --- |
| Only reads and prewrites shrink with the lag | 92% | 28% | 93 | 8 s |
| All priorities do; late calls are refused; a replica's call to its owner has a high priority | 69% | 96% | 165 | 3 s |
| **That call has a low priority, and its hedge to the store has reserved tokens** | 99.9% | 99.8% | 0 | 0 s |

The workload of `TestInstancesWithoutSpareCPUKeepCommittingAndRecover` in peer mode, about 980 publishes:

| Change | Publishes/s | Unknown |
| --- | --- | --- |
| None, 7 runs | 32-114 | 9-301 |
| Callers use the owner's lag for deadlines and ping timeouts, 12 runs | 26-72 | 10-193 |
| Also: a relayed refusal stays final, and the simulated CPU does not look like a quota, 12 runs | 86-141 | 0-10 |
| Also: the backlog rule in every queue, 3 runs | 20-28 | 4-5 |
| The backlog rule only at the head's writer, less its lag, 24 runs | 50-139 | 0-44 |
| Also: a refusal is a sign of life, and posted writes count as a backlog, 120 runs | At least 29 | 0-22 |

The second row was mostly an error of the model: members saw no CPU time, considered themselves throttled, and passed their heads around. The two changes of the
third row were not measured apart. In the fourth, callers counted their own refused calls as a backlog. The rule stays because of real machines, where a head
of 430 KB took 4 PUTs per second and still accepted every Commit. At scale 0.1 and four times the load, 3.7% of all failures were unknown outcomes before the
second to fourth rows, and 0.5% after them. In store-only mode the election of a combiner looked like a backlog, so the rule applies only in peer mode.

## Combiners

`-scale=1 -top-orgs=1 -instances=24 -cores=0.25`, 8 s at four times the load, one run each:

| | Publishes | Unknown | Received per posted | Takeovers |
| --- | --- | --- | --- | --- |
| Before | 71% | 312 | 1.6 | 12 |
| The lease carries the lag | 93% | 1 | 0.95 | 6 |

Senders could estimate the delay themselves, but the one with the shortest timeout takes over, and that is always one that has just arrived.

## A cut of all peer traffic

`-scale=0.02 -instances=100 -records=1600000 -read-factor=0.05 -peers`, 120 publishes per second, one run each:

| Design | GETs/s and MB/s, 5-10 s into the cut | `publish` p50 | PUTs/s, 5-10 s after it |
| --- | --- | --- | --- |
| Owners give up; combiners, and splits after 10 s | 2,662, 53 | 476 ms | 367 |
| Owners stay, and are reached through inboxes | 4,262, 78 | 584 ms | 45 |
| **And polls slow down with the count of inboxes** | 2,672, 53 | 778 ms | 47 |

On real machines at scale 0.1, that answered only 70% of the publishes. Reads had a budget of 512 MiB per second, which filled the store. Commits then took over
a second, so each sent a Hold, and most were repeated because the watermark had passed them. With an eighth of that budget, and four times the lease and the
retention, 100% were answered. These were not measured apart.

## A slow store and an overloaded one

Both have a high latency. The old rule limited calls first, and accepted the latency if that did not help, so a slow store got refusals for several seconds.

| Option | Verdict |
| --- | --- |
| A higher threshold | Not built. It moves the fault to a slower store |
| Never limit below the last healthy throughput | Not built. The load may rise while the store is slow |
| **Limit only once the median has grown past the earlier tail** | Chosen. A store that slows in two steps is still limited for some seconds |

Pacing now starts at the third refusal instead of the first. Where a store refuses three times its capacity (`-scale=0.005 -servers=1 -request-rate=1150`, three seeds),
**85-94% of the publishes are answered, against 94-98% before**. For one hot head the two are equal only if slow replies lengthen the interval: `poll` p50 was 85 ms before,
130 ms without that, and 86 ms with it.

I removed the rule that refuses the last retries of an overload for 2 s longer, and `TestOverloadedStoreGivesRetryableErrorsAndRecovers` passed 36 runs. That was too few:
it failed in 1 of the next 12. Most timeouts were retries with under 600 ms left. So that rule is back, and so is the one that ends prewrites early after a single refusal.

## The limit for a moderate lag

At twice the full load, a busy host had a lag just above the limit. Its instances fell to 24 calls and refused some. The table has the publishes and polls
answered with `-scale=1 -top-orgs=1 -instances=12` in 8 s at four times the load (one run each), and the runs of
`TestInstancesWithoutSpareCPUKeepCommittingAndRecover` that had too many unknown outcomes.

| Lowest limit | Store-only, `-cores=0.25` | Peers, `-cores=0.35` | Failed runs, store-only | Peers |
| --- | --- | --- | --- | --- |
| Always 24 | 89%, 98.7% | 96%, 98.6% | **0 of 36** | 0 of 120 |
| 384, and 24 from four times the lag limit | 96%, 99.0% | 99%, 96.1% | 2 of 30 | 1 of 30 |
| 96, and 24 from twice the lag limit | Not run | Not run | 3 of 60 | **0 of 60** |

Store-only mode keeps the first rule, since a combiner can shed only its own calls at once. Peer mode has the last. Its gain on real machines is not measured.

## Not done

- **In store-only mode, `TestInstancesWithoutSpareCPUKeepCommittingAndRecover` failed 1 of 100 runs**, with 50 unknown outcomes. Smaller bursts coincide with a change of
  combiner. Remembering the peak lag of all combiners took the runs with over 10 from 3 of 40 to that one. In peer mode, bursts came from members that
  blamed their own lag on their peers; 102 of 102 runs passed once the ping timeout included it.
- A busy head whose combiner is throttled has most of its writes refused until that resigns, which takes up to 15 s.
- A connection takes 18 to 35 KiB at each end. An owner of 3,000 members needs about 50 MiB for them (computed).
- Handshakes were 11% of the CPU time of a full-load run with a restart. P-256 instead of the hybrid key exchange might save a third of that, and would give up its post-quantum security.
- Reused handler goroutines and the end of `net/rpc` took a call from 27 to 19 allocations. Its time is within the noise.
