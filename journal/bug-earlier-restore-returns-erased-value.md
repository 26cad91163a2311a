# The restore of an earlier state returned erased values

**Found by** a model-run test of restores, on real processes.

**Symptom.** `restore --as-of` and `--until` returned a value whose erasure was in a later backup at the same URL.

**Cause.** A restore read no pass after the selected one.

**Fix.** It reads the erasures of all later passes. It removes the erased versions that had already ended, and refuses a state in which an erased value was current.
`--keep-erased` restores that state knowingly, as after a mistaken erasure. A backup without history now records the erased keys too.

| Option | Why not |
| --- | --- |
| Omit the current values too | A record's counts and sums would be wrong, and the floor of an index does not say which entries were its own |
| Run the later erasures as jobs in the restored database | A finished job keeps only a digest of its scope, and the values would be readable meanwhile |
| Refuse without an override | One erasure would end every recovery to an earlier time |

A drop is not applied, because undoing one is a main use of an earlier state.

**Second fix.** A model-run test of the first found three faults: it overlooked idempotency records without a prefix, a later drop refused the restore, and so did
an `EraseHistory` that had kept the restored value. The erasure log does not say whether a value had ended, so the restore now looks for its successor (`TestEarlierRestoreIsRefusedOnlyForErasedValues`).

A refused restore had also left the other parts in its location, with the index entries of the erased record. It now cancels its job, which empties them.

**Third fix.** A backup without history by version 0.5 does not list the erasures of single keys. The first pass of this version now lists all since pass 0, from the erasure log of the source.

**Fourth fix.** Until that pass, the backup has no trace of those erasures, and `--until` returned their values. Such a restore is now refused, whether or not a key was erased.
One more backup ends that, and `--keep-erased` serves if the source is lost. Refusing only the states with a key that a later pass changes would need the keys of all those passes in memory, and would refuse nearly every state too.

**What remains.** A joined floor refuses every state that has a value in its range.

**Tests.** `TestEarlierRestoreReturnsNoErasedValue`, which fails on version 0.5, `TestEarlierRestoreFindsErasureThatVersion05HasNotListed` and `TestEarlierRestoreOfVersion05NeedsLaterBackupOrKeepErased`.

**Cost.** Such a restore also reads the later increments once, and is refused more often: in `TestRestoreAsOfBesideRemovalsIsExactOrRefused`, where a quarter of the calls are erasures, for most states.
