# One writer per head

**Problem.** In version 0.4, the first request to an idle head started a queue: a goroutine and nine routes, five of which transported nothing. That happened 1.8 times
per publish. Barriers, deferred Resolves and starvation each had a table with its own lock, and their own timers or goroutines. No place saw all of a head's state, so a
race between two of them could be tested only with sleeps, and a new step before the PUT, such as a lease's invalidation, needed another route.

| Option | Result |
| --- | --- |
| Keep the routes, and cache them between bursts | Not built. It saves the allocations, but leaves the state in five places |
| One goroutine that owns the state, with a channel for events | Not built. `PlaceBarrier` and the lookup of deferred Resolves need an answer, and a view must reach the writer before any reader sees it. Each would wait for the encoding of a head |
| **A state machine without I/O under one mutex, and a goroutine that performs its actions** | Chosen. Any goroutine sends an event under the mutex. Encoding and all I/O are actions, which run outside it |

The machine returns one **action** at a time (`Forward`, `LoadHead`, `Post`, `Build`, `Put`, `Sleep`), and the event that ends it returns the next. Work that it does not wait
for is an **effect**. Its tests in `internal/partition/writer/machine` are scripts on one goroutine: the test is the clock and the store, and chooses when a PUT applies and when its reply arrives.

- A writer outlives its last request by 1 s, so a busy head keeps one goroutine. It drops its revision and nodes as soon as its queue is empty.
- `Pending.MayApply` has the same rules as before: a forwarded or posted request and a PUT without a known outcome each add a copy, and only a refused call retracts one.
- The order of turns stays in `delivery/turn`, by key, because a key's queue outlasts a split or merge. The machine calls it as a pure step.
- The machine claims a flush in the revision that it builds, and starts it before it reports that revision's outcomes. The flush itself is I/O, in `partition/maintenance`.
- A deferred Resolve used to wait for a scan that ran four times per `MaxResolveDelay`. It now has an exact deadline, and leaves a frozen head at once.

[Work per operation](work-per-operation.md) has the counts before and after.
