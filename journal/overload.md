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

The objection still holds in part. A store that stays this slow for its own reasons gets 24 concurrent calls per instance, and further
calls wait or are refused. Most failures are still timeouts and unknown outcomes, because a call that is admitted late has little time left.

## A combiner without CPU

One starved combiner delays 5% of all publishes at full load. It resigns when its timers are 8 ms late on average, and leaves the
free lease to others. A handover stalls its group for about 300 ms, so a combiner stays for at least 15 s. The gain is not measured.
