# Reviewing and testing peer mode

## Problem

Peer mode adds no step to the commit protocol, so the hazards that were known concerned delivery: duplicates, rejections without a PUT,
answers from a cache. The review, by a model that had not written the code, found none of those broken. The faults came from two
things that callers had always been able to assume, and no longer could:

- **A view is a complete head.** An excerpt has the same Go type.
- **A refused request refreshes the cache from which it was planned.** Now another process sends the PUT.

## Faults

| Fault | Effect | Found by | Fix |
| --- | --- | --- | --- |
| A writer finished a merge from the excerpt of the frozen head | `ErrCorrupt` for a node with ID 0 | 1 of the first 60 seeds | The absorber loads the head |
| An owner's blocked request overtook its own deferred Resolve | A loop without I/O | 4 of the first 60 seeds | An owner that is about to write defers nothing |
| A repeated plan used the owner's cached head again | No commit until that owner wrote | 1 of 2,500 seeds | A repeated plan reads the store |
| After that fix, a refused Prewrite was planned from the caller's cache | Stack overflow if the splitter had died | Reading, then a scenario. 3,000 seeds missed it | It requires a fresh head |
| A retry looked for the refusal of its idempotency key in the owner's cache | A needless `ErrRetryable` | Reading, then a scenario | A strong read beside the closure. It costs up to one GET per idempotent call |
| A plan's lookup started the PUT of deferred Resolves | Its Prewrite would wait for that PUT | Reading | The PUT starts half a round trip later |
| An owner without write access kept accepting Resolves | 1 s per commit | A scenario | It resigns |
| A fragment without the first requested key | The same request again, without end | Reading | It is refused |
| A deferred Resolve lost the mark of a presumed abort | After a purge, an owner could report a commit as aborted | Reading, then a scenario | Such a Resolve is not deferred |
| A combiner forwarded posted requests to the owner, which posted them again | 6,000 copies in flight | 1 of 1,500 seeds of mixed fleets | A combiner applies them itself |
| A store-only writer on a head that its owner wrote without a pause | No commit for 9 s, the length of the load | A scenario | The owner combines for it |

The simulation checks progress only after the faults and the load have ended, so it cannot see the last one.
The third has no scripted test: three scenarios were tried, and in each the caller's directory learned the new head in time.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Idle peers in the simulation | Ten idle minutes, as for store-only instances: about 1.1 s per seed, mostly pings. Stop after two `MaxResolveDelay` without a store call: 0.4 s | The second, except in a tenth of the seeds |
| Two owners | A hook that overrides the hash, or link cuts | Link cuts, which use the real failure detector. 300 seeds had 11,156 PUTs of a head with two owners |
| Splits by cost | A sample of 256 operations exceeds the 80 requests of a seed | The sample is half a second of `TargetDemand`. 300 seeds then start 631 splits |
| Fuzzing | Stored payloads, or damage to one message of a live exchange | Damage. It runs only about 130 inputs per second and core, but covers both sides and follows changes of the encoding |

## An experiment that was not kept

The tests of the public packages ran with every instance as the owner of all heads, so that all reads went through excerpts. None returned a wrong
result. One showed a real difference: an owner sends its PUT without a GET, so the first commit in a store outage ends with
`ErrUnknownOutcome`, where a store-only instance returns `ErrRetryable`.
