# A restore returned the idempotency records of a canceled import

**Found by** a model-run test on real processes.

**How it showed.** After a canceled import and a restore to a time before it, the first call with an imported key replayed, and wrote nothing.

**Cause.** A restore returns deleted records, because version 0.4's `DeleteParent` deleted them. It took the cancellation's deletion for one of those.

**Fix.** A copy of a record always writes the key of its origin in the same transaction, as a deletion if the origin is unknown. A restore omits the copies that were written after its time. Omitting all later records would have been simpler, and would let an undone call of version 0.4 commit again.

**Tests.** `TestRestoreReturnsNoIdempotencyRecordOfCanceledImport` fails without it, with and without origins.

**Cost.** One more read for each deleted record. A copy that version 0.5 made from an export without origins is not recognized.
