# Hot closures in peer mode

[Hot records](hot-records.md) has replaced parts of this design. All figures are from `TestVirtual` with `-peers`: the standard profile, 1 ms per message, no CPU cost.

## Problem

`hot-closure` committed once in the 8 s after its first second, and some writers never committed within a minute. Store-only mode
reaches 20 per second by letting about ten closures race. That rule looks for the winner in the cached head, and a caller in
peer mode caches none, so all 300 writers queued for locks.

## Roofline

Closures on one key are serial. Without shared PUTs the limit is 20 commits per second. If each reads the value that is queued before it,
a step is one message from the owner and one back: 500 per second at 1 ms each.

## Options

| Option | Result |
| --- | --- |
| Repair the racing rule | Not built: at most 20 per second |
| Turns at the owner, with calls of their own for the release and the plan | Not built: four to six messages per turn |
| The arrival of the Commit ends the turn, and the grant carries the excerpt for the plan | 493 per second in the first run. Chosen |
| Send the closure to the owner | Application code cannot travel |

One table serves both modes, at the point where requests join a head's queue. Without an owner it orders the closures of one process.

- **A broken chain must restart.** The former table forgot the last value when its Commit had an outcome. With 300 waiters there is always a
  later one, so a rejected value would be passed on forever. The table now keeps all queued writes, drops a failed one with
  its successors, and ignores a Commit whose read is already stale.
- **The holder declares its time**: twice its last turn plus 10 ms, at most 1 s. One fixed timeout either fails every closure that reads
  a second key, or lets a dead instance cost that long.
- **The oldest call is first**, and keeps its priority across retries.

## Wrong guesses

| Guess | What happened | Change |
| --- | --- | --- |
| The table can also predict the result of an add | A lost update, found by rereading the code. The sum changes when the PUT loses a race, and validation compares only the transaction ID | Only a write that starts with a put or a delete is offered |
| An instance learns that a key is hot by losing | A writer that never lost took no turn. With dedicated status it made every holder fail: the longest wait of 8 writers was 7.3 s | Each excerpt says whether its key has turns: 1.7 s |
| A failed condition after a chained read needs another run from the store | That run lost to the chain and then took locks. The longest wait of 60 writers was 1.2 to 2.0 s | A Commit checks reads before conditions, so its rejection is final: under 1 s |

A closure that reads a version or loses a later read takes its turn before it runs, once the queued Commits have outcomes. With 8 writers and 50 ms
per request, that gives about 20 commits per second for a version, 15 for two keys and 5 for two partitions. In the last case the first
calls race for up to 5 s before all writers take turns.

## A closure among adds

The closure that `hot-counter` runs every 4 s lost twice and then took a lock, which blocked all 300 writers. Now Commits without reads
wait at the owner while such a closure has its turn. With seeds 1 to 3:

| | Commits per second | p99 in ms |
| --- | --- | --- |
| Lock | 2,775; 2,593; 2,913 | 307; 322; 259 |
| Turn | 2,811; 2,944; 2,888 | 194; 211; 196 |

## Other faults that the comparison of both modes found

| Fault | Effect | Change |
| --- | --- | --- |
| A caller that had read a whole head during its call read that revision in every retry. In store-only mode its own PUT replaces it | `large-transaction` on two org partitions: p99 1,656 ms for 30 keys and 2,339 ms for 200. On one partition, three calls failed for 60 s | A peer's reply evicts an earlier revision: 622 and 677 ms |
| The choice of the status object looked for a recent add in the buffer, which an excerpt lacks | With adds in two partitions, the hot one could become an intent | It asks the owner in that case |

While its partitions merge, `large-transaction` has a p99 of 3.2 s for 30 keys, against 0.8 s without merges and 0.5 s in store-only mode.
