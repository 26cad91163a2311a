# Overload of an instance's CPU

## Problem

An overload must end in retryable errors, at a steady throughput. With 18 instances on 6 cores at about twice their capacity, the
publishes that succeeded fell from 294/s to 101/s over 16 s, and most of the others ended with an unknown outcome. Each call took
longer, so it polled and hedged more, and its intents expired, which added lookups, aborts and resolves. The calls in flight also
took instances to 280-400 MiB. `empty-start.md` covers an overloaded store.

## Options

| Signal | Verdict |
| --- | --- |
| Store latency above its long-run minimum | Not built. A store that is slow for its own reasons would become an outage, until the minimum adapted |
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

## A combiner without CPU

One starved combiner delays 5% of all publishes at full load. It resigns when its timers are 8 ms late on average, and leaves the
free lease to others. A handover stalls its group for about 300 ms, so a combiner stays for at least 15 s. The gain is not measured.
