# Batched edits of the oracle had a stale version, no cleanup and a wrong cause

**Found by** a model's review of [the batches](bug-concurrent-snapshots-time-out.md), and the last row by an independent model-run test of a store outage.

| Symptom | Cause | Fix | Test that failed before it |
| --- | --- | --- | --- |
| A round got version 3 after its instance had read fence 100. That needs heads that are later than the oracle, as in a copy of the bucket | `updateState` read `observedVersion` once, but callers join its retries | Each attempt reads it after it has selected its edits | `TestJoinedRoundIsAboveObservedFence` |
| A call that timed out in `BeginRound` left its round open. After the next snapshot, writers kept reading the oracle until the round expired | The PUT had been applied, but only later failures ended the round | `BeginRound` returns the round's ID with its error, for the same cleanup | `TestTimedOutSnapshotIsRetryableAndLeavesNoRound` |
| The timeout of `OpenSnapshot` blamed "the closure" | All operations had one text | Only transactions name a closure | The same |
| In an outage, concurrent calls reported the cause `other` | The wait for a batch was no step | It counts as a store request | `TestWaitForBatchCountsAsStoreRequest` |

**Wrong guesses.** The stale version cannot hide a commit that was acknowledged before the call: the timestamp is at least the last commit of the first pass,
whatever the version. A waiter's bare `ctx.Err()` is no bug: `markRetryable` wraps it, and the second test saw `ErrRetryable` before the fix.

**Cost.** One GET after a failed `BeginRound`. A PUT that arrives after that GET still leaves a round until it expires.
A waiter reports `slow_store` also while the storing caller backs off after a lost race.
