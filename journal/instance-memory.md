# Memory of an instance

At the full load the largest instance reached 266-330 MiB with a cache of 48 MiB. The target is 256 MiB.

## The cause

I suspected the cache's accounting, or strings that keep a whole decoded head alive. Heap profiles showed neither: after 70 s of
`fleet` the live heap was 51-62 MB, almost all of it cached nodes and heads. The collector doubles that, and the resident set
was 163 MiB. Zstandard state was under 2 MB, and an idle connection has no buffer.

The peaks are calls in flight. Profiles at the peak of two overloaded runs:

| Overload | Goroutines | Stacks | Live heap | Resident set |
| --- | --- | --- | --- | --- |
| `fleet` at 5 times the rates | 11,600 | 106 MiB | 107 MiB | 374 MiB |
| 600 publishes per second on 40 orgs | 1,400 | 16 MiB | 95 MiB, of which 56 MB are revisions of heads | 245 MiB |

A call that waits holds about three goroutines, and the revision of the head that it read. Three of the four full-load runs above
256 MiB had a stalled storage shard, which makes calls wait for their whole timeout. The fourth, with 273 MiB, had no failure.
It was probably a combiner; I did not reproduce it.

## Options

| Option | Result |
| --- | --- |
| Refuse calls above a limit at once | Not built: a burst from one goroutine pool would fail |
| Let the newest waiting call in first | Not built: in a closed loop, the oldest callers would starve |
| Wait in order of arrival, for a quarter of the remaining time, and count a call for one second only | Built in commit `93c0040`, and then replaced by a limit that follows the scheduler's delay (`internal/engine/admission`). The one second keeps a stalled partition or a nested call from blocking the rest |
| `GOMEMLIMIT=200MiB` | Chosen for the benchmark's instances. It is a setting of the process, so the library does not make it |

`fleet --scale 0.01 --phase 3s --phase 20s,load=6 --phase 15s` on four cores of a busy machine, so the degree of overload
varies between runs. The first three rows are one run each. The next two are three alternating runs each, and differ also in the
other changes of that hour. The last is three later runs.

| Limit | Resident set, MiB | Publishes answered in the overload | Polls answered | `publish` p99 in the next 15 s |
| --- | --- | --- | --- | --- |
| None | 321 | 24% | 99.7% | None |
| 256 | 284 | 61% | 76% | 3.8 s |
| 96 | 206 | 78% | 77% | 1.5 s |
| None | 403, 371, 390 | 65%, 47%, 70% | 100% | 4.9, 3.6, 4.3 s |
| 128, one CPU and `GOMEMLIMIT` | 213, 196, 187 | 74%, 91%, 100% | 73%, 91%, 100% | 2.2, 1.8, 0.3 s |
| Adaptive, one CPU and `GOMEMLIMIT` | 216, 214, 210 | 69%, 82%, 99.8% | 67%, 81%, 99.8% | 2.7, 2.7, 0.5 s |

The limit has a cost: without it the polls, which need one round trip, survive an overload at the expense of the publishes. With it,
both fail in the same proportion.

## Caches under a memory limit

With 5,000 waits and 1,200 peer connections, fixed caches left the heap no room below `GOMEMLIMIT`. [The waits' entry](subscriptions.md#three-million-agents) has the run.

| Option | Verdict |
| --- | --- |
| A smaller default | Every user pays in GETs for the few that are near their limit |
| Subtract a size per wait and per connection | It misses the application's own memory, which is the larger part of a real long poll |
| Shrink when the live heap exceeds a share of the limit | A process with 3 of 4 GB in use would lose its cache, and gain 1% |
| At most a third of what the other live objects and the stacks leave | Built first, in "Shrink the caches near the process's memory limit". Fragmentation reached 35 MiB and left 23 for garbage, and two thirds of any further memory would have come out of that |
| **After each collection, at most half of what all other retained memory leaves** | Chosen: the garbage always has as much room as the caches, which was 33 to 41 MiB. With 2,600 connection ends it was 17 to 20, and `notify` p99 321 ms. Without a limit, or far from it, nothing changes |

The resident set is still the limit plus 33 to 38 MiB, because the collector uses what it is given. A lower one takes a lower limit.
Eight instances of `fleet --peers --api table` with 1,200 connection ends each peaked at 235 MiB under 200 MiB, and at 196 under 158. They took 1,732 and 1,694 µs
per operation, in one run each with the first rule, on a busy machine.
