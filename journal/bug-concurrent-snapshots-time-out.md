# Concurrent snapshots time out

**Status.** Fixed. [One fence for all readers](#one-fence-for-all-readers) has the present design.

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
| **Share a round among instances** | Chosen. The format and the writers' part are unchanged |
| Take the result of a round that began after the call | Not built. The oracle would have to store each round's keys and the outcome of its last check |
| Join a round that only its owner may end | Not built. Participants would poll, and a paused owner would stall them |

## Batches

`BeginRound`, `SelectTimestamp` and `EndRound` queue their edit. One caller stores all queued edits, and takes the new ones before the GET of each attempt.
Each caller gets the state directly after its own edit, because a later edit of the batch can end its round and raise the ceiling. If the storing caller
fails or is cancelled, another replaces it. Commits do not use the queue, so they never wait for a reader's backoff.

| The reproduction, one run each | Failed snapshots | Slowest |
| --- | --- | --- |
| Before | 31 of 715 | 30 s |
| After | 0 of 1,523 | 16 s |
| After, in peer mode | 0 of 1,218 | 18 s |

**Cost.** Each of the three edits can first wait for the instance's running attempt, which is one GET and one PUT.

## Shared rounds

With batches alone, 398 of 500 instances that called at once failed in virtual time, and so did a commit.

A reader needs only a round that is still open after it has fenced its heads. It does not matter who has begun the round, or when. So one round is shared, and
has no owner. Each participant performs every step, including the passes over its own heads, and a step that another has stored takes only a GET.

- The first timestamp of a shared round is final. A participant that has found a later commit ends the round, and tries the next.
- With pending attempts or after a loss, a reader proposes a timestamp about 1 s ahead, which keeps the round open for the others. A reader of its own round
  waits before it selects, but a participant would lose the round during that wait.
- A faster participant can end every round too early. After six losses a reader uses its own rounds.
- A participant that fails does not end the round. It gives it a timestamp, and the next higher ceiling ends it.

| Loops of `OpenSnapshot` beside writers, one run each | Median and slowest snapshot | Slowest commit |
| --- | --- | --- |
| 100 instances, before | 0.2 s, 25 s | 8.6 s |
| 100 instances | 0.9 s, 2.1 s | 0.9 s |
| 600 instances | 0.8 s, 2.1 s | 1.6 s |
| 200 instances whose clocks differ by up to 1.8 s | 0.3 s, 14 s | 6.6 s |

Those ran in virtual time at 50 ms per request, and no call failed. The reproduction with 60 processes had no failure in 2,061 snapshots.
30 reader processes checked 3,427 snapshots of a counter that three writers passed among partitions, of which none, one or all ran version 0.3. None was wrong.

## Groups of slow readers

With one shared round, a reader whose pass takes 1.5 s took 17.5 s instead of 8.5 s beside faster ones, and [missed short deadlines](bug-shared-rounds-ignore-deadline.md).
Slower readers used their own rounds, and most of 300 instances with a pass of 3 s failed.

A reader whose pass takes 500 ms or more now names its round by a wall time at which it will have fenced its heads, and does not end it earlier. That time is twice its pass ahead, rounded up to a
multiple of a power of two above the pass. Version 0.4 takes such a round for another reader's own. The wait adds up to two passes to a call beside writers.

| Rule, in virtual time | Failed of 300 calls with passes of 3 s | Failed of 600 calls with passes of 0.5 to 3.5 s, three runs |
| --- | --- | --- |
| Own rounds | Most | 79, 66, 48 |
| Groups of 500 ms, and the first participant ends the round | 298: the winner of the race for a fence finishes 3 s before the others | 163 (one run) |
| Groups of 500 ms, with the wait | 0 | 208, 225, 144 |
| Groups of 2 s | 0 | 119, 156, 162 |
| Groups of 4 s | 0 | 36, 43, 33. Rejected, because a pass of 500 ms would wait 4 s |
| **Groups that grow with the pass** | 0 | 56, 108, 26 |

## One fence for all readers

Groups left 41 and 62 of 600 calls failing. Each group raised its own fence in each head, and the groups raced for those PUTs with GETs that take seconds.
The mistake of all rules above was that one round did two jobs: it kept writers at the oracle, which a reader needs for seconds, and it marked an instant, which readers need often.

A new round now takes the lowest version that is open. No writer can have declared that version, so a fence serves until the last round with it has ended.
Groups, their waits and the fallback to own rounds are deleted. The format and the writers' part are unchanged, and version 0.5 takes the new rounds for those of other groups.

- A reader that finds no round has its own, and ends it, as before. All others extend one shared round, which only expires.
- One more round marks the selected timestamp. Its end is the instant, and closes no version that the shared round has.
- A reader that must select again keeps its pass. If the first pass has already found the open version in all heads, it raises no fence.

| Option | Verdict |
| --- | --- |
| Count the participants, so that the last one ends the shared round | Not built. That is two PUTs of the oracle per reader again, and a dead reader never leaves |
| Always use the shared round | Not built. Writers would read the oracle for seconds after every lone backup |
| Let only the ceiling end the shared round | Not built. It hardly rises in a database that is ahead of all clocks. So the reader that extends the round also starts a timer |

| Loops beside writers, virtual time, two runs each | Failed snapshots, before and after | Slowest snapshot, s | Slowest commit, s |
| --- | --- | --- | --- |
| 200 instances with passes of 0.5 to 3.5 s | 41 and 62 of 600; 0 | 30; 15 | 0.7; 0.4 |
| 300 instances with passes of 3 s | 0; 0 | 17.8; 17.1 | 0.3; 0.2 |
| 60 instances, clocks up to 2 s off | 0; 0 | 10.0; 3.6 | 2.9; 3.0 |
| 60 instances, clocks up to an hour off | 0; 0 | 22.0; 4.5 | 5.2; 1.2 |
| 600 equal instances | 0; 0 | 3.3; 3.0 | 0.3; 0.2 |

**Cost.** After overlapping snapshots, each commit reads the oracle for up to 5 s and four passes longer. Beside the loops the median commit took 150 ms in all runs, and before 100 ms in most.

## Tests

`TestConcurrentSnapshotsOfFewInstancesSucceed` had 402 failures in 1,500 calls without batches. `TestBatchReturnsCeilingAfterEachEdit` and
`TestCancelledCallerFailsNoOtherEdit` test the queue. `TestConcurrentSnapshotsOfManyInstancesSucceed` fails without shared rounds. Mutations cover
`TestTimestampOfSharedRoundIsFinal` and `TestLateParticipantDoesNotUseNextSharedRound`.
`TestRepeatedSnapshotsOfInstancesWithDifferentSpeedsSucceed` and `TestVersionStaysOpenForSlowSnapshotWhileOthersEnd` need the shared version, and `TestSharedRoundEndsAfterItsLifetimeAtAnyCeiling` the timer.
