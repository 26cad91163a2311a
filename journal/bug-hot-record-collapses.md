# Most calls on a hot record fail if its next value cannot be predicted

**Fixed in peer mode** for adds, merges and values of up to 64 KiB. **Open in store-only mode,** and above that size.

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

**Tests.** `TestContendedClosuresCommitBesideAdds` and `TestContendedClosuresCommitLargeValue` had about 260 and 900 of 1,000 calls refused, and now have none.
`TestRacersOfStoreOnlyModeCommitBesideLockingClosures` is an expected failure.
