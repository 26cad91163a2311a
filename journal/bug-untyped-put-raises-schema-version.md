# A put from the command line makes `PutRecord` refuse a record

**Found by** a model-run test on real processes.

**Symptom.** `ledger table get` prints a record from before a schema version, and `put` stores it with one changed field. Each `PutRecord` of it then gets `ErrSchemaMismatch`.

**Cause.** An untyped put stores the table's highest schema version, although the unchanged members have the former notation.

**Still open.** Keeping the record's version is unsafe if a changed member has the newest notation, because a later put could discard parts of it. A fix needs the catalog to name the members of each version. It has not been tried.

**Test.** `TestRecordInFormerNotationStaysWritableAfterUntypedPut` is expected to fail.
