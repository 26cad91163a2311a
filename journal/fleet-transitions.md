# Members that start, leave, return or lose their CPU

## Problem

At full load, `fbee990` missed the targets for throttled instances, a rolling deployment, a returning zone and a restart. Its counters per second show the causes.
The usual rate is 3,000 pings per second, and the instances use 147 cores of about 280.

| Event | Evidence | Cause |
| --- | --- | --- |
| 5% throttled | 38,000 pings per second. The `publish` p99 was about 2 s for two seconds, and 320 ms afterwards | Each of the 30 members got 1,100 pings per second, which took its whole quota. It judged its lag after 1 s, and then announced that to 600 peers, which each pinged it |
| Deployment in 90 s | 31,000 pings and 3,800 failed connections per second, and 35 more cores. The slowest publishes waited for reads | 1,200 handshakes per new member. Two pings per member and roster change. A member that had left was pinged 8 s later. A replica failed over cold, and then moved again |
| A third returns | 42,000 failed connections in the first second, a `publish` p99 of 1.6 s at the others, and a burst 6 s later | The evicted members called with their old roster, so their connections were closed, and they probably raced the owners. They rejoined late, and then released 5 s of calls at once |
| Restart | 1,550 extra core-seconds and 1.3 million pings. Members refused calls for 17 s | 360,000 handshakes, repeated pings of 600 dead members, and replicas that were balanced one move at a time |
| Twice the load | 9,000 to 16,000 pings per second | Every call beyond a quantile caused a ping, and a slow ping another one |

## Changes

None has run at full load yet. "Virtual" is `TestVirtual` with `-peers -api table -scale 0.1 -cores 0.35 -handshake-time 6ms`. That gives each of 60 instances the
load and the handshake time that it has among 600. Each figure is one run unless it is a range.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| An answered ping for a late call adds 25 ms to the ping delay, and each 500 ms takes as much away | Pings for 400 late calls | 478 | 60 to 72 |
| No ping of a member that has left | Failed connections after one of 20 closes | 19 | About 0 |
| Requests carry flags to their receiver. A throttled member judges a high lag after 0.4 s, tells 14 members, and refuses calls | `publish` p99 at healthy instances, with `throttle=5,owners` among 40 processes on a loaded machine | 1,847 ms | 493 and 676 ms |
| A member that may be evicted reads the roster and the assignment first, and releases its calls newest first | Virtual: highest `publish` p99 of a second at the others. The cuts lasted 25 and 16 s | 1,587 ms | 335 ms |
| One connection per pair, modelled as half the handshake time, with the bounds on pings | Virtual: recovery from a restart | 9 s | 5 s |
| New replicas go to the least loaded member at once. Callers' throttling of an overloaded member came in between | The same | 5 s | 4 s |
| Heads without a reported load count as busy, and a crowded member sheds them in one round | 600 members without calls: restart until each head has its own member | 5.8 to over 18 s | 3.3 to 6.6 s |
| A closing member has the coordinator move its units, and the next member loads its upper nodes first | Nodes that the first read lacks | 3 | 0 |
| The same, with the bounds on pings | 30 virtual instances without handshake time, one replaced per second: pings per second; `publish` p99 | 322; 295 ms | 114; 282 ms |
| A member without the store asks further peers for a probe | 40 processes with `store-cut=33`: last resignation; publishes answered at the others | 9 s; 86% | 2 s; 100% |
| The store's probe runs beside the directory page | Virtual: first read, p50 | 336 to 357 ms | 292 to 315 ms |

The virtual deployment does not reproduce the miss at full load: its trees are shallow, and no instances share a machine.
With 600 instances at 4% of the load, a deployment at the pace of 5 minutes had 4,300 pings per second, and no failed call or connection.

## What stays out of reach

**99.9% answered with 5% throttled.** The throttled instances would have to answer 98% of their own calls. In a profile of 40 processes, the goroutines of those
calls take 27% of all CPU time. That excludes reading their replies, their commits' other goroutines, the scheduler and the garbage collector, and the quota is 25%.
A p99 of 500 ms over all instances needs four fifths of their publishes within that time. Each waits for the next period of 100 ms at its arrival and after each of its sequential calls,
even without a backlog. Only a load balancer can avoid such an instance. The benchmark's throttle used to stop a process for a fixed time. It now follows the measured CPU time.

**A first read in 400 ms at the p99.** It is the descriptor, the directory page beside the probe, the head, and four levels of a coarse tree at 8 million records. A duplicated GET takes
40 ms on average and the probe 60, which gives 300 ms and a p99 of about 390 before the process start. The median with 2 billion records is 120 ms longer, or three more GETs.

## Rejected without building

| Option | Reason |
| --- | --- |
| Evict a silent member only after a minute | A longer outage takes the same path, and a revoked key would live longer |
| Every new member reads the stored assignment | After a restart it names only dead members, and each may cost a timeout |
| A first plan of the slices after 250 ms | It saves at most 1.5 s, but a plan from ten reads of the owner could create thousands of replicas |
| X25519 without ML-KEM | It weakens the key exchange for a part of one handshake's time |
| Three copies of the first GETs | About 40 ms (computed), for about 2 GB more at a restart |

## Wrong guesses

- I removed the ping that confirms a slow one. A flapping member then learned a timeout of 1 s from two delayed replies in a row. It is now sent only above the timeout.
- A high lag seemed enough for a quick verdict. On a saturated machine, two of 40 members per second then gave up their work. The quick verdict, and any verdict while the
  peers lag too, now requires that the member's CPU time has halved.
- Once a head could pass over an idle slow member, the first owner to report a common overload lost its head in 8 of 3,000 runs. A slow owner is now confirmed by the next reports of the others: 0 of 3,000.
- With 30 members a restart always converged. With 600, many heads have no reported load at the first plan. That probably also explains the 12.6 s in [placement](placement.md#scale).
- A ping that has timed out keeps waiting for a late reply. If a short isolation ended meanwhile, the member counted as reachable again, and no new ping was sent for 2 s. A late call now ends that wait.
- Those short isolations were false. In a partition an owner gets requests but no replies, so three timeouts isolated it. It now pings its next caller after a timeout.
