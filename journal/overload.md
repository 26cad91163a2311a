# Overload

## Problem

An overload must end in retryable errors, at a steady throughput. With 18 instances on 6 cores at about twice their capacity, the
publishes that succeeded fell from 294/s to 101/s over 16 s, and most of the others ended with an unknown outcome. Each call took
longer, so it polled and hedged more, and its intents expired, which added lookups, aborts and resolves. The calls in flight also
took instances to 280-400 MiB. `empty-start.md` covers one overloaded object.

## Options

| Signal | Verdict |
| --- | --- |
| Store latency above its long-run minimum | Rejected at first: a store that is slow for its own reasons would become an outage. [That was half wrong](#an-overloaded-store) |
| A fixed limit of 128 calls per CPU, each counted for 1 s (commit `93c0040`) | Bounds memory. It still admits five times what a starved process can run, and it caps a process that has spare CPU |
| **The scheduler's delay** | Chosen. It is late only if the process lacks CPU |

A probe sleeps for 25 ms and yields, and only while 24 or more calls run. Each probe that is 8 ms late lowers the limit by an eighth,
to no less than 24, so that other work in the process cannot stop the database. Each other probe raises it.

Timed alternately, three runs each. 21 instances share two cores, which `fleet --scale 0.035` already fills, and the load is
multiplied by 4 for 15 s. The driver and the store have other cores.

| During the overload | Fixed limit | Scheduler's delay |
| --- | --- | --- |
| Publishes answered per second | 2, 22, 11 | 155, 75, 67 |
| Polls answered per second | 904, 1,637, 1,397 | 1,864, 1,124, 969 |
| Unknown outcomes | 207, 914, 666 | 112, 170, 155 |
| Peak memory, MiB | 206, 221, 215 | 225, 229, 226 |

Both collapse partly at that overload, because refusing a call through the benchmark's pipe costs CPU too, and the driver retries it.
On 12 machines at scale 0.1, three times the load gave 1,531 publishes per second against 1,207 at twice the load, with 2,322
retryable errors, 641 timeouts and 68 unknown outcomes. The p99 was back at its level 8 s after the overload.

A waiting call is refused after half of its remaining time. With a quarter, a call that is retried until its deadline is refused
about eight times instead of four; single runs on a busy machine gave 137 against 196 publishes per second. Last in, first out would
keep admitted calls fast, but a closed loop of many workers would starve all but the newest, so calls wait in order.

The price is that reads now share the refusals. Without any limit, an overload of twice the capacity answered 81% of the polls and 34%
of the publishes.

Wrong guess: the first comparison overloaded a whole machine at 38,000 operations per second. The one driver process saturated
first, with a lag of 7 s, and both variants looked equally bad.

## An overloaded store

A store that queues requests instead of refusing them gives neither HTTP 503 nor a late scheduler. On 32 storage nodes of one core,
which `fleet --scale 0.1` nearly fills, 15 s at 2.5 times the load ended all publishes for most of the next 45 s. Every request waited
for seconds, so each was sent again after 2 s, outside the hedge budget: up to 22,000 hedges per second beside a normal 19,000 requests.

The limit now also falls while the median GET takes over 250 ms and four times the lowest median so far. Alternating runs on the
same machines; a third run with the limit was stopped before its report.

| | Without | With |
| --- | --- | --- |
| Publishes answered per second during the overload | 473, 570, 319 | 485, 618 |
| Polls answered per second during the overload | 13,482, 14,543, 11,938 | 10,020, 11,263 |
| Share of the failed publishes with a retryable error | 0% | 39%, 40% |
| Publishes answered in the next 45 s | 10%, 0.1%, 38% | 92%, 91% |
| Seconds until under 1% fail | Over 45, over 45, 37 | 11, 11 |

In that version, a store that stayed this slow for its own reasons got 24 concurrent calls per instance, and further
calls waited or were refused. Most failures were still timeouts and unknown outcomes. The next section changes both.

## Retryable errors at a steady rate

`TestVirtual -workload=fleet -scale=0.02 -records=1 -warm-up=6s -servers=1 -request-rate=4400 -queue-delay=D -seed=N`, with phases of 3 s, 15 s
at `load=` 1.7, 2.6 or 3.9, and 15 s. The normal load is 120 publishes per second, about three quarters of the capacity. With D = 100ms
the store refuses, and with 10s it queues. Old is `f4b9701`. Ranges cover three seeds. "Retryable" leaves out calls that reached their deadline,
although those match `ErrRetryable` too. Recovery is the time until every second has a `publish` p99 under 800 ms; a second has too few publishes
for a stable p99 near 400.

| Store, load over capacity | Publishes/s, old | New | Polls/s, old | New | Retryable share of failed publishes, old | New | Unknown outcomes, old | New | Recovery in s, old | New |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Queues, 1.3 | 154-158 | 168-171 | 1,968-2,058 | 1,763-1,805 | 12-16% | 99-100% | 375-406 | 0-2 | Over 15 | 5-6 |
| Queues, 2 | 106-109 | 170 | 1,973-2,049 | 1,830-1,861 | 53-56% | 100% | 929-1,053 | 5-8 | Over 15 | 6-7 |
| Queues, 3 | 83-90 | 175-186 | 2,060-2,159 | 1,835-1,944 | 68-72% | 100% | 1,300-1,504 | 6-12 | Over 15 | 8-10 |
| Refuses, 1.3 | **201-204** | 184-185 | **2,148-2,181** | 1,942-1,979 | 0% | 99% | 44-50 | 1 | **1-3** | 4 |
| Refuses, 2 | 192-201 | 194 | **2,975-2,988** | 2,073-2,127 | 0% | 99-100% | 750-876 | 3-5 | 7 | 5-7 |
| Refuses, 3 | 160-165 | 195-200 | **3,690-3,737** | 2,120-2,147 | 0% | 100% | 1,253-1,404 | 4-9 | 9-10 | 7-8 |
| 16 servers that refuse, 7,000 requests/s, `load=2.6` | 279-293 | 263-279 | 3,174-3,277 | 3,077-3,275 | 0% | 5-77% | 135-201 | 38-333 | 3-10 | 5-8 |

The old code answers more polls where refusals are free, probably because its piled-up readers share GETs. It sends 7,600-17,600 requests per
second for that, and the new code 5,200-5,500. **An overload of single servers still ends in unknown outcomes** (last row).

| Change | What it gains by itself |
| --- | --- |
| The limit no longer ends 1 s after the last signal, which released all waiters at once. It moves by 3% per probe instead of 12%, and starts at the running count | Most of the "Queues" rows. A first version, which started at twice the running count and rose quickly after 2 s, had 131 publishes/s and 419 unknown outcomes at twice the capacity, against 173 and 11 (one run each, 4,600 requests/s) |
| Refusals are a signal too | The "Refuses" rows: the old limit never acted there. A threshold of an eighth refused calls to healthy servers: 89% and 96% of the polls answered on 16 servers, against 99% with a quarter |
| Newest first, once a wait has ended in a refusal | Recovery in 7-8 s instead of 9-11, for 4% fewer publishes ("Queues, 2") |
| No duplicates or probes from half the overload threshold | 170-175 publishes/s instead of 163-169 ("Queues, 2") |
| No Commit to a congested head without the time for 8 paced GETs | Within the noise on 16 servers: 14-103 unknown outcomes against 43-75 without it, and 268-278 publishes/s against 278-289. With 16 GETs, 33-68 and 256-273. On the stand-in, 168 of 197 unknown outcomes were sent to a congested head. With one key and 75% refusals, 24 of 200 calls were unknown without it and at most 1 with it |
| A tolerance for a load that the lowest limit does not reduce | A store that is slow for its own reasons is limited for 3 s at 8 calls, instead of at 24 for ever. A decay of the lowest median was rejected: it would also accept a real queue, more with each period |

Mistakes:

- The estimate of a commit's time was the median PUT. After a pause of the process that was minutes, and refused commits add no sample, so
  the instance never committed again. The simulation found it in 3 of 2,000 seeds.
- A refusal without any request made a caller's retry loop spin. A retryable error now takes 10 ms.
- A call with little time left was refused at once, which adds retries by its caller. It now waits, and is admitted last.

### Instances without CPU

`fleet --scale 0.02 --records 1` with the same phases. After the warm-up `taskset` moves the 12 instances to two cores, which hold about twice the
normal load. Three runs each; the old ones ran some minutes earlier, on a shared machine.

| `load=` | Publishes/s, old | New | Retryable share, old | New | Unknown outcomes, old | New | Recovery in s, old | New | Peak MiB, old | New |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2.6 | 227-262 | 195-255 | 70-93% | 87-91% | 0-43 | 11-20 | 5 | 4-5 | 209 | 186 |
| 4 | 171-280 | 146-196 | 61-87% | 71-83% | 1-126 | 3-15 | 5-8 | 5-6 | 222 | 190 |
| 6 | 77-238 | 130-153 | 21-78% | 55-68% | 2-433 | 6-22 | 5-8 | 5-6 | 227 | 215 |

With `fleet --scale 0.1` at 2.5 times its rates on a whole machine, three alternating runs show no such loss: both versions answered every publish,
with a p99 of 577-1,495 ms before and 452-561 ms after. That comparison includes the other changes since `7e1b512`.

In the table, the worst runs are better, but **the mean goodput is 5-25% lower, and I did not find the cause**. I guessed that a starved process measures a slow store
and so falls to 8 calls; a floor of 24 in that case gave 141 and 160 publishes/s at `load=4`, against 220 and 136 for the old code, and was not kept.
Goodput falls with the load in both, because a failing call is refused four or five times through the benchmark's pipe. The other failures
are mostly timeouts, and at `load=6` also calls beyond the driver's limit per instance.

## A combiner without CPU

One starved combiner delays 5% of all publishes at full load. It resigns when its timers are 8 ms late on average, and leaves the
free lease to others. A handover stalls its group for about 300 ms, so a combiner stays for at least 15 s. The gain is not measured.

## Failures that are not retryable

In the workload of `TestOverloadedStoreGivesRetryableErrorsAndRecovers`, some runs have fewer than ten retryable publishes per timeout or unknown outcome:

| Store | Load over capacity | Such runs | Failures of about 900 or 1,800 publishes |
| --- | --- | --- | --- |
| Refuses requests | 3 | 4 of 16 | 5 to 10 retryable, 1 to 7 timeouts, up to 2 unknown outcomes |
| Queues for 10 s | 6 | 3 of 24 | 499 to 974 retryable, 43 to 69 timeouts, **104 to 125 unknown outcomes** |

The test required that ratio, which tightened with each publish that succeeded instead of being refused. On a reviewer's terms, it now
allows timeouts and unknown outcomes for 1% of the publishes, and requires the ratio over all operations. One run of the first row was at
that limit, with 10 retryable errors, 7 timeouts and 2 unknown outcomes. Its cause is not known.
A second reviewer judged the new limit looser for a store that refuses requests, where the ratio allowed about two such publishes.

That ratio is required again. The timeouts were the driver's last retries, with 35 to 480 ms left, whose first GET was paced. The next section removes them.

## Shared reads, and priority for commits in doubt

The first three rows use `-scale=0.005 -servers=1 -request-rate=1150`, the next two `-scale=0.02 -servers=16 -request-rate=7000`. Ranges cover three or more runs.

| Store and load | Polls answered, before | After | Unknown outcomes, before | After | Share of all failures, after |
| --- | --- | --- | --- | --- | --- |
| Refuses, 6 times its capacity | 20% | 71-73% | 0 | 0 | 0 |
| Queues, 3 times (two runs of an intermediate build) | 31% | 81% | 0 | 0-1 | Under 0.1% |
| Queues, 6 times from the start | 4% | 62-67% | 2 | 0 | 0 |
| 16 servers, `load=2.6` | 100% | 100% | 4-16 | 1-5 | **0.4-1.3%** |
| 16 servers, `load=4` | 77% | 86-89% | 51 | 2-3 | Under 0.1% |
| The busiest org at twice its load, `-capacity=0.45` | 100% | 99-100% | 9 | 0 | 0 |
| `bucket-limit=0.2` at scale 0.02 (two runs of an intermediate build) | 38% | 52-55% | 1 | 0 | 0 |
| `bucket-limit` at scale 0.1 (one run) | 29% | **38%** | 3 | 0 | 0 |

In the third row the publishes pay for it: 110-122 per second instead of 134.

| Change | What it gains by itself |
| --- | --- |
| Waiting reads of one head are admitted together | The gain in polls. With 4,000 orgs, few of an instance's waiting polls share a head, and the bucket has only about 3,300 GETs per second for 8,000 reads |
| The head of a Commit in doubt is paced by the time to its deadline | The busiest org's 9 unknown outcomes. It had about five tries, and now up to 25. On 16 servers it left 39 of 51 |
| So are the outbox's PUT, LIST and GET, and a congested Prewrite cannot commit | From 39 to 1-6. With their own timeouts of 2-5 s as the deadline, one run whose outboxes were on the overloaded server had 55 |
| The limit rises quickly only below half the saturation | After 5 s just below the threshold it rose a hundredfold per second. Third row: 4-8 unknown outcomes before, 0-1 after |
| On an overloaded store, planning and prewrites end when no time is left for the Commit | Publish timeouts on 16 servers fall from 22-73 to 0-1. **Those calls still fail**, but with a refusal before their deadline |

Tried without success:

- Adding the time for a slow store to that for a congested head refused a fifth of the publishes that would have succeeded. It is now the larger of the two.
- Real processes on a host with several times more runnable threads than cores end a third of their failed publishes as unknown outcomes, which is 4% of all failures. A moving average of each head's
  commit time, as the time required, showed no gain in two pairs of harsher runs (631 and 425 against 538 and 132), and was not kept.

## Open finding: publishes that fail at their deadline

`TestOverloadedStoreGivesRetryableErrorsAndRecovers/refusing` requires ten refused publishes for each one that reaches its deadline. Its limits are unchanged,
and it still fails in about 4% of its runs. Nearly all of those late publishes return `ErrRetryable` too. They come alone, as a last retry with little time,
or in bursts of about 20 whose `Commit` is known not to have applied. The cause of the bursts is not known.

| Change | Failed runs |
| --- | --- |
| None | 3 of 56 |
| **Admission refuses calls with little time for 2 s after it has shed load** | 14 of 350 |
| Also: an overload that begins during a call ends its prewrites early | 8 of 200 |
| Also, instead: a `Commit` whose head has split is refused after half of its time | 8 of 256 |

These counts do not show that any of the changes helps. With the first, fewer runs had a single late retry.
