# Most calls on a hot record fail if its next value cannot be predicted

**Fixed in peer mode** for adds, merges and values of up to 64 KiB. **Open in store-only mode,** and above that size.

**Found by** an independent model-run test of peer mode.

**Symptom.** About 300 closures read and rewrote one key for 12 s. With a value of 3,000 bytes they made 8,457 commits, and with 5,000 bytes 98 commits and 827 failures.
Beside about 60 adds per second to that key, 11,200 commits fell to 340, with 661 failures. No data is lost.

**Cause.** A closure in its turn reads the version that its predecessor is going to commit. The owner predicted only a deletion, or a put of up to 4 KiB
(`setVersionsLocked`). After any other write, the next closure kept the turn until that Commit was stored, and then read the key.

**Failed attempt for adds (131956d1).** The owner applies the queued adds to the predicted or stored version before them (`predictSum`). A sum can change while its transaction stays the same.
No result depends on the prediction: the head accepts a predicted read only if the digest of its transaction and value matches, as in the third release. A caller of the second release
names a predicted version by its transaction alone, so it gets no sums. Nor does the turn inside an instance without an owner.

With real processes, one run then had 11,008 commits beside the adds, and no failure.

That gave 11,008 commits without a failure. It was undone, because [closures then timed out beside adds that fail](bug-failing-adds-starve-closures.md), which they do not in the third release.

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

**Tests.** `TestContendedClosuresCommitBesideAdds` and `TestContendedClosuresCommitLargeValue` had about 260 and 900 of 1,000 calls refused, and now have none.
`TestRacersOfStoreOnlyModeCommitBesideLockingClosures` is an expected failure.
