# Simulation, history checker and chaos runs

## Problem

The promises must hold for any pause, crash, late write and clock offset. The protocol model checks the design, but not the
code, and the code has paths that the model lacks: combining, chained closures, reads without locks, early commits and
online indexes.

## The checker

| Option | Result |
| --- | --- |
| Porcupine alone, on values | Not built. Blind writes leave the version order open, and the search is exponential in the concurrency |
| List-append values, as in Elle | Not built. It covers no blind put, delete, add or index |
| The version order from the final histories, read through the API | Chosen. It costs one call per key, and the histories are checked too: each version needs exactly one writer, whose replay gives that version |

Every read becomes an observation: a key and the set of its versions that fit the response. A value names one version. An
absent key, a failed condition or a record that an index did not list fits several. The dependency graph uses only the edges
that all candidates imply, so it is sound and linear but not complete. Porcupine tries every candidate. Its search is bounded
by 100,000 steps, not by time, so that the verdict repeats; 2 of 8,000 seeds were undecided.

The harness first ran against a throwaway library that kept the whole database in one object: 400 seeds, no false report.

Wrong guesses, each found as a false report on the real library:

- "All pages of a cursor have one timestamp." A cursor over one head revision lists the pending attempts to exclude, and
  is no timestamp cut. It is a strictly serializable read during the first call, and is now checked as one. A timestamp
  snapshot passes as before.
- "A writer read exactly the version below its commit timestamp." For an index lookup, a write that leaves the result
  unchanged is no conflict, and the edge to it closed a false cycle. The observation now keeps the run of equivalent versions.
- "A unique index lists each value once." Inside a transaction, own writes may repeat a value until the commit.
- "Three attempts are enough after the faults stop." That allowed 90 s after timeouts, but 3 s after prompt refusals. In
  seed 12400 a full head refused writes for 8 s, until the claim of a failed flush expired. The bound is now a time: retry
  each second, and the attempt that starts after 60 s must succeed.

## Replay

Each worker is a process with one P, so a panic or a hang in the library costs one seed. The collector runs between seeds.
The fate of a store call depends on the seed, the process, the object and the count of earlier calls for it, not on the
order of goroutines.

| Build | Seeds with the same history in two runs |
| --- | --- |
| The throwaway library | 376 of 400 |
| The real library | 237 of 500 |
| With an overlay of the runtime's timer ties, `select` order and preemption | 354 of 500 |
| Also of the runtime's random source; the second run in a new process | 375 of 400 |
| With combining and tables in the workload: plain, and with the overlay | 80 and 286 of 300 |

The library starts several timers at one instant, such as the hedges of a parallel read, and `testing/synctest` orders
those at random on purpose. No injection point reaches that, so `scripts/build-simulation.sh` overlays four lines of the
runtime. The plain build stays the default, because the overlay depends on the Go version. The cause of the last 5% is not
known; map hash keys, which differ per process, are a candidate. A failure always saves its history, and `-repeat` retries it.

## Sharpness

33 trial mutations, in a scratch copy, measured it. The uniform swarm caught 28 within 500 seeds, 19 of them three times
within 50. The other five need a pending attempt that outlives other commits. Pauses were the wrong tool for that: a paused
instance does nothing else, and hedging hides a fault of a single call. Two additions helped: a delay between prewrite and flip,
and a focus of half the seeds on one kind of race, with many cheap reads.

| Mutation | Failed seeds, uniform swarm | With flip delays and focus |
| --- | --- | --- |
| A page of appends does not push pending ones | 0 of 500 | 10 of 245 |
| A status lookup ignores the head's range | 1 of 500 | 10 of 431 |
| A reader does not recheck a pending attempt's unlocked reads | 0 of 500 | 8 of 1,000 |
| A split resets the clock | 1 of 500 | 4 of 592 |
| A split keeps a range lock on one side | 0 of 500 | 4 of 3,261 |
| A cursor does not exclude pending attempts | 0 of 500 | 1 of 5,000 |
| One GET with a committed intent skips the second pass | 0 of 500 | 1 of 5,000 |

The last two are too rare for CI, which relies on their scripted tests. The library's own split policy cut through a
running transaction 34 times in 3,000 seeds. A request that forces a split made that 387 in 4,000.

## Faults found in the library

| Fault | First seen | Fix |
| --- | --- | --- |
| `GetEntry` in a chained closure returned timestamp 0, and the transaction committed | Seed 7 | Only `GetValue` reads a queued commit |
| A transaction that read a committed intent without a lock could commit below that version's timestamp | 1 of 3,000 seeds | The lower bound includes committed intents |
| A sweep panicked if the reloaded garbage list was empty | Seed 31 | It checks the reloaded list |
| A dead writer's intents blocked others for 98 s, because the expiry was scaled by latency without a limit | 2 of 2,000 | A limit |
| That limit, 16 times `IntentExpiry`, starved slow transactions under small settings | 3 of 3,000 | A constant 16 s |
| After a long pause, the requests in flight became the latency estimate, and every scaled timer grew with it | 9 of 3,000 | At most 4 times the median, and 2 s |
| A scan that met a reclaimed node reloaded the head of its first key. After a split, it returned entries twice. Exports had the same code | 3 of 42,000 | It loads the head of its next key |

The last one needs a split and a reclamation during one scan of one head. No run of 3,000 to 8,000 seeds showed it, nor did
one of 30,000, so the long runs are not a formality.

| Long run | Failed seeds | CPU |
| --- | --- | --- |
| 30,000 seeds at e1246a0 | 1: seed 12400, the recovery bound above | 59 min |
| 42,000 seeds at 9e6b49a | 3: the repeated entries | 91 min |
| 40,000 seeds at deb7317, with both fixes | 0 | 101 min |
| 107,900 seeds at ecfe2db | 4, none of them a fault of the library | Not recorded |

In three of the last four, injected pauses exceeded the simulation's 10-minute timeout for opening a database; it now retries.
In seed 1087761, the checker counted a later delete that changed nothing, with a timestamp below a snapshot's, as part of that
snapshot. The library's answer was right. The history is kept in `internal/lab/checker/testdata`.

The first three runs took 3.7 core-hours per 100,000 seeds on a busy machine. The profile is flat: the library's
goroutines, allocations and timers for about 3,000 store calls per seed.

## Chaos

The first version put all clients into one partition with the simulation's tiny retention, and completed 30 to 50 operations
per second, mostly retries. Each workload profile now gets partitions of its own; late profiles share one, which has to
split. Profiles are replaced after about 300 requests, so a range read covers few keys and the check stays linear. The final
histories are read after all instances are dead and late writes have landed, so they also test durability across every storage
fault. The parent process takes the times, which can only widen an interval.

## A starved oldest transaction

Seed 506177, one of 20,000, left three transactions without a commit for 30 s after the faults had ended. My first guess was equal
priorities, since the hint clock makes the instances' times agree. A log of the waits showed a stable order. A log of the outcomes showed
that every attempt ended with a Prewrite below the watermark: the oldest transaction needed 14 busy heads at once, and its rivals' retries
kept advancing them. The defaults allow the same after a wait of one second.

Such a Prewrite is now sent again with a new base revision, if the head still owns its whole span and has no write of the attempt. The
design's rule, to abort the attempt, remains for the other cases. 75,000 further seeds passed.
