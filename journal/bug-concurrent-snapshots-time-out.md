# Concurrent snapshots time out

**Status.** Fixed for the calls of one instance. Open for dozens of instances.

**Found by** an independent model-run test of reads, on real processes.

**Symptom.** Ten processes each had one writer and ten loops of `OpenSnapshot`. 31 of 715 calls got `ErrRetryable` after 30 s, of which
about 27 s were attributed to time "outside requests, as in the closure". Wide listings, exports and backups use the same code.

**Cause.** Since [snapshots need no clock](bug-clock-offset-shows-two-claims.md), a call beside writers runs a round of the timestamp oracle, with up to three
conditional PUTs of one object. At 50 ms per request, that object accepts about ten per second. A loser backs off for longer after each loss, so newer calls
starve it. A commit that must raise the ceiling competes for the same object, and can time out too.

## Options

| Option | Verdict |
| --- | --- |
| **Batch an instance's edits of the oracle in one PUT** | Chosen. A batch equals consecutive PUTs, so the protocol and the format are unchanged |
| Share one snapshot among an instance's callers | Not built. A caller cannot join a snapshot whose instant may have passed, so it would wait for two. One takes 31 s on 30,000 partitions. Callers also differ in their keys |
| Join the round of another instance | Not built, and the likely fix of the rest. The round must not end before each participant has fenced its heads, and a second `SelectTimestamp` must not move the first one's timestamp. That changes the protocol and needs its own validation |

## Fix

`BeginRound`, `SelectTimestamp` and `EndRound` queue their edit. One caller stores all queued edits, and takes the new ones before the GET of each attempt.
Each caller gets the state directly after its own edit, because a later edit of the batch can end its round and raise the ceiling. If the storing caller
fails or is cancelled, another replaces it. Commits do not use the queue, so they never wait for a reader's backoff.

| The reproduction, one run each | Failed snapshots | Slowest |
| --- | --- | --- |
| Before | 31 of 715 | 30 s |
| After | 0 of 1,523 | 16 s |
| After, in peer mode | 0 of 1,218 | 18 s |

**Cost.** Each of the three edits can first wait for the instance's running attempt, which is one GET and one PUT.

## What remains

Instances still compete. In virtual time, with 50 ms per request and loops of one minute, 20 instances with 5 callers each had no failure but a call of 27 s.
With one caller each, 40 instances had 1 failure, and 100 had 18. Of 500 instances that called at once, 398 failed, and so did a commit.

## Tests

`TestConcurrentSnapshotsOfFewInstancesSucceed` had 402 failures in 1,500 calls without the fix. `TestBatchReturnsCeilingAfterEachEdit` and
`TestCancelledCallerFailsNoOtherEdit` test the queue. `TestConcurrentSnapshotsOfManyInstancesSucceed` is expected to fail.
