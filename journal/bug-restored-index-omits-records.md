# A restored index omitted records from reads of the past

**Found by** independent model-run tests of backups and of removals.

**Symptom.** After an erasure between two backups with history, an `AsOf` listing of the restored index lacked records of other tenants, without an error.

**Cause.** The floor of an erasure spans the whole index, and its fingerprint says which values it hides. The restore dropped every ended entry under that floor, and kept the fingerprint.

**Fix.** The restore drops nothing of the keys that the last increment has replaced, so those answer as the source does. Where it has to drop an entry, it stores the floor with a full fingerprint, and the listing is refused.

**Tests.** `TestRestoredIndexOmitsNoRecordOfAnEarlierTime` fails without the fix. `TestRestoredDatabaseAnswersAsItsSourceOrRefuses` compares lookups, listings, indexes, histories, feeds and consumers after random
erasures, expiries and drops, and then erases the restored database and searches its objects.

**Rejected.** Logging a digest of each erased entry would be exact, but lets anybody confirm a guessed email address. Clearing the fingerprint also refused lookups that find their entry.

**Cost.** A restored database can refuse index listings from before an erasure that its source answers. The records keep their histories.
[A later fix](bug-restore-drops-index-history.md) removed that cost.
