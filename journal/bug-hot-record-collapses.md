# Most calls on a hot record fail if its next value cannot be predicted

**Open.** No fix was attempted: each one that was considered changes the commit path, and there was no time to verify that.

**Found by** an independent model-run test of peer mode.

**Symptom.** About 300 closures read and rewrote one key for 12 s. With a value of 3,000 bytes they made 8,457 commits, and with 5,000 bytes 98 commits and 827 failures.
Beside about 60 adds per second to that key, 11,200 commits fell to 340, with 661 failures. No data is lost.

**Cause.** A closure in its turn reads the version that its predecessor is going to commit. The owner predicts only a deletion, or a put of up to 4 KiB
(`setVersionsLocked`). After any other write, the next closure keeps the turn until that Commit is stored, and then reads the key.

**Possible fixes.**

| Fix | Obstacle |
| --- | --- |
| Predict an add from the predicted value before it | Its result changes when a predecessor fails. A caller of the second release names a predicted version by its transaction alone, so the head would accept its wrong read |
| Predict the reference to an external value | The next closure would read an object that no head refers to yet, and still needs a GET for it |
| Send the large value with the announcement and the grant | It changes the peer protocol, and the comparison of a chained read with the stored reference |

**Store-only mode** has a related collapse: [one lock among 300 racers](hot-records.md) turned combining on, and the rate stayed at 4 commits per second.
It has no test. With 100 racers in virtual time, one locking transaction neither turned combining on nor lowered the rate lastingly.

**Test.** `TestContendedClosuresCommitLargeValue` and `TestContendedClosuresCommitBesideAdds` are expected failures. About 900 and 260 of their 1,000 calls are refused, and none in their controls.
