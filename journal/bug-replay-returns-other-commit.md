# A replay returned another `Commit` after a tenant move or restore

**Found by** an independent model-run test of package table, on real processes.

**Symptom.** A repeated call did not commit twice, but returned the timestamp and transaction ID of the import or restore.

**Cause.** A replay takes both from the version of the idempotency record, and those operations write a new version.

**Fix.** The transaction that copies a record also writes its origin, under the record's key with a suffix (`internal/txn/origin.go`). The origin counts only beside a
version of the same transaction, so it cannot outlive its record. An export carries it in the line of the record.

A new field in the record's value, or in the line, was rejected: fa7faaa refuses both. It takes the origin for one more idempotency record, and ignores `indexes` in such a line.

**Test.** `TestReplayReturnsFirstCommitAfterMovesAndRestores`.

**Cost.** One more key per copied record, and one more read of that partition in a replay under a parent. An export of fa7faaa has no origins, so its records still replay the import's commit.
