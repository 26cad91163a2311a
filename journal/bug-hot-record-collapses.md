# Most calls on a hot record fail if its next value cannot be predicted

**Fixed** for values of any size, and in peer mode for adds and merges. **Open in store-only mode** beside slow closures or saturating adds, and with over a hundred instances.

**Found by** an independent model-run test of peer mode.

**Symptom.** About 300 closures read and rewrote one key for 12 s. With a value of 3,000 bytes they made 8,457 commits, and with 5,000 bytes 98 commits and 827 failures.
Beside about 60 adds per second to that key, 11,200 commits fell to 340, with 661 failures. No data is lost.

**Cause.** A closure in its turn reads the version that its predecessor is going to commit. The owner predicted only a deletion, or a put of up to 4 KiB
(`setVersionsLocked`). After any other write, the next closure kept the turn until that Commit was stored, and then read the key.

**Failed attempt for adds (131956d1).** The owner applies the queued adds to the predicted or stored version before them (`predictSum`). A sum can change while its transaction stays the same.
No result depends on the prediction: the head accepts a predicted read only if the digest of its transaction and value matches, as in version 0.3. A caller of version 0.2
names a predicted version by its transaction alone, so it gets no sums. Nor does the turn inside an instance without an owner.

With real processes, one run then had 11,008 commits beside the adds, and no failure.

That gave 11,008 commits without a failure. It was undone, because [closures then timed out beside adds that fail](bug-failing-adds-starve-closures.md), which they do not in version 0.3.

**Fix for adds and merges.** Nothing is predicted. While closures wait for a key, the owner postpones the Commits that add to it, for up to 400 ms, and then admits them together (`turn/postponed.go`).
The closures so wait for one PUT per batch instead of one per add, whether the adds succeed or fail. An add to a key without waiting closures is not delayed.

**Fix for large values.** The announcement and the grant carry the value, and its upload overlaps the next closures. A chained read names a value above 4 KiB by its SHA-256, which the stored
reference already has, so no message or object changes its encoding. Predicting the reference instead would have left a GET in each turn. Version 0.4 rejects such a name, so it waits for format 3.

| Real processes on a loaded machine, one run each | Commits | Failures |
| --- | --- | --- |
| Closures alone; beside the adds | 23,274; 5,643 | 0; 0 |
| A value of 3,000 bytes; of 5,000 bytes | 6,802; 14,465 | 0; 0 |

The machine's load varied during the runs, so the rows show that nothing collapses, and no more.

**Store-only mode** has a related collapse: [one lock among 300 racers](hot-records.md) turned combining on, and the rate stayed at 4 commits per second.
An earlier try to reproduce it failed. Scenario tests disable combining by default, which may be why. With combining, 300 racers that also insert a key in another partition commit 23 to 29 times per second.
Eight closures of 200 ms, which end up taking locks, turned combining on in three of three runs. The rate fell to 6 to 17 for 15 s, and 6 to 22 racers failed, against none without them.
The racers then recovered, so the lasting collapse is still not reproduced.

**A regression in store-only mode.** Traces of that test showed racers that timed out without any slow closure. A bisection led to the commit that gave each head one long-lived writer.
Two closures of one instance had shared the PUT that won a race, but only because the old queue's goroutine was slow to start. The new writer sent the first Commit at once, and the second needed another PUT.
A local Commit now waits for up to 5 ms while the next closure of its key has the turn (`expectsSuccessorLocked`).

| 300 racers on 150 instances for 60 s of virtual time, one run each | Alone: commits, failures, requests each | Beside 24 slow closures |
| --- | --- | --- |
| Before | 1,044; 15; 55 | 913; 45; 71 |
| With the wait | 1,582; 0; 32 | 1,254; 15; 50 |

Version 0.4 made 1,982 commits in 75 s. `hot-closure` stayed at 23 to 24 commits/s, which is why it had missed the loss.
Before that fix, three changes of the backoff lowered the 79 failures of 75 s only to between 41 and 56, and were dropped: a shorter one for calls older than the winner, one near the deadline, and a new check of the ticket after each round.

## Three more ways into the locks

Advisory locks serve about 4 calls per second, so any rule that sends hundreds of calls there is a collapse. These are single runs of 3 to 20 s in virtual time, with 300 writers
on three instances and the standard store profile. The cells are commits/s and failed calls.

| Closure | Change | Before: peers; store-only | After |
| --- | --- | --- | --- |
| Its value has 100 KB | Values of any size are predicted. A queue holds at most 16 MiB of them | 5, 159; 4, 188 | 826, 0; 187, 0 |
| It reads 20 other records | A turn needs under 64 reads, and no longer 16. Its request names the rewritten keys and the busy ones | 3, 243; 4, 217 | 970, 0; 274, 0 |
| A quota beside six writers that do not read it | A loser to such a writer takes no lock at once if its instance has other closures on the key. A failed prediction is no unfair loss | Store-only: 5, 201 | 39 and 81, 0 |
| The same | An instance postpones its own adds too, as an owner does | | 93, 0 |

Virtual time charges nothing for bytes, so the first row is an upper bound. In the second, reads of a table that was never written allowed only 19 and 7 commits per second, with 84 failures in store-only mode. That was not traced.
The runs before that change also read such a table. `TestContendedClosuresCommitWithManyOtherReads` reads raw keys, and fails without it.

The third change has a long tail. A burst of 300 closures beside one adder without pauses on each instance took 1.2 to 8 s in 29 of 30 runs, and 28 s in the other. Before, it always reached the timeout.
A closure that does take a lock commits alone. Letting its instance's queue follow it in the same PUT is the next step.

**Cost.** In store-only mode, an add waits for up to 400 ms while closures of its own instance wait for its key. One run each, before and after these changes and [the turns of ranges](bug-quota-writers-collapse.md):
`hot-closure --api table` had 23.8 and 23.5 commits/s, or 500 and 501 with peers, and `hot-counter` had 1,444 and 1,471.

## Racers beside slow closures: failed attempts

The test's 300 racers and 24 closures of 200 ms, for 60 s. It had hidden that the slow closures starve: a racer is older than their locks, and so passes them.

| Change | Failed racers | Failed slow closures |
| --- | --- | --- |
| None, two runs | 34, 32 | 22, 22 |
| A: lost races of locks and Resolves do not turn combining on | 11, 16 | 24, 24 |
| A, and B: a slow closure locks after one loss to a call that has waited | 60, 104 | 17, 18 |
| A, and C: a racer is younger than every lock | 148 | 0 |
| A, B and C | 32, 122 | 0, 0 |
| Those, and a racer that a lock has blocked never locks | 79, 99 | 0, 0 |

None was kept. With C the slow closures hold the key for about 12 s, and a racer already waits 12 s on average. The order by tickets is too loose for the remaining 6 s.

**Tests.** `TestContendedClosuresOfBothModesCommitVeryLargeValue` and `TestClosureThatLosesToAddsTakesLocksOnlyWithoutLocalRivals` fail without their changes.
`TestContendedClosuresCommitBesideAdds` and `TestContendedClosuresCommitLargeValue` had about 260 and 900 of 1,000 calls refused, and now have none.
`TestRacersOfStoreOnlyModeCommitBesideLockingClosures` is an expected failure.
