# What a caller does when its owner is slow

## Problem

Five runs at full load collapsed, each within four minutes. A collapse needs a loop in which lateness creates load. Reading every path from a
caller to the store, with the question of what it does when an owner is a second late, found these.

| Loop | Amplification | Change |
| --- | --- | --- |
| A read that failed validation, a plan after a split and an expired excerpt each loaded the whole head and its upper nodes | About 1 MB from the owner's storage shard, instead of 1 KB | All use excerpts. The fourth expiry uses the store |
| An owner resigned if its store requests were unanswered for 300 ms, and its cancelled calls counted as errors | Hundreds of callers read and wrote the head. The next owner had the same slow shard | It resigns only if a GET of the roster fails too. Callers go to the next owner |
| A caller used the store if the three best members were down | With a third of the members down, 4% of the heads had no owner (computed) | It uses the best member that is up, unless it reaches none |
| A caller that had missed a ping read through the second member, which loaded the head | A cold cache for each false suspicion | That member relays reads, as it did writes |
| A refused call was repeated every 80 ms | Up to 33,000 refusals per second at one owner | Waits of 150, 600 and 2,400 ms |
| An instance that lacked CPU pinged seven peers every 300 ms | 25 pings per second and instance, many with a handshake | It compares itself with recent replies |

## Measurements

One run each. The runs at full load are in [their own entry](peer-full-load.md). The changes were not measured one at a time there.

| Test | Before | After |
| --- | --- | --- |
| One owner with one core, 12 s at five times the load, no splits: highest refusals per second | 32,800 | 11,800 |
| The same: refusals after the overload | 92,800 | 10,200 |
| The same: publishes answered during the overload | 89% | 82% |
| `lookup` p99 in virtual time, without a fault | 275 ms | 220 ms |
| Two halves of a fleet that cannot reach each other for 8 s, one busy head: longest commit | 8.3 s | Under 2.5 s |

The third row got worse, probably because a call that backs off reaches its deadline with fewer tries. One method may now use only
five eighths of an owner's handlers, so that new reads do not displace the requests of running commits.

The last row was a fault of its own. Each half had an owner, and the one that wrote back to back won every race. An owner
whose request has lost three races now posts to the head's inboxes, as a store-only instance does.

## Throttled instances

With 5% of the instances limited to a quarter of their CPU time, the `publish` p99 should be 500 ms. **That is missed.** Those instances give up their heads,
and the median is unchanged. But 5% of all calls still arrive at them, and each step of such a call waits for the next period of 100 ms. One run each, with about 40 instances on one machine:

| Variant | Publishes answered | Polls answered |
| --- | --- | --- |
| **`throttle`, which stops a process for a fixed part of each period** | 96.5% | 97.6% |
| A limit on the measured CPU time instead, which is closer to a real quota | 98.2% | 98.7% |
| The same, and admission prefers writes to reads | 97.6% | 96.9% |

Neither variant was kept. Only a load balancer that avoids such an instance can answer all calls.

## Wrong guesses

- I expected random pauses in virtual time (`pause=5`, with 75 MB/s per server) to reproduce a collapse. The old code recovered from them too.
  Virtual time has no CPU, and the refusals and the decoding of whole heads cost mostly that.
- A cut of all peer traffic took 2 to 4 s to notice. A reply to an earlier call counted as the answer to the ping, and no other ping was sent while that one was outstanding.
