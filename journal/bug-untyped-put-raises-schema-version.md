# A put from the command line makes `PutRecord` refuse a record

**Found by** a model-run test on real processes.

**Symptom.** `ledger table get` prints a record from before a schema version, and `put` stores it with one changed field. Each `PutRecord` of it then gets `ErrSchemaMismatch`.

**Cause.** An untyped put stores the table's highest schema version, although the unchanged members have the former notation.

**Fix.** The catalog has the members that each version changes, by their JSON names. A put that alters none of those of later versions keeps the record's version. Keeping it always is unsafe: a later put could discard parts of a member in the newest notation.

**Second fix.** A model-run test on real processes found that this had removed the protection of a version without paths, such as one that adds a flag. The command line granted the new flag in a record of version 0,
and an older release's put then dropped it. Such a version now names the whole value (`TestUntypedPutGetsVersionThatNamesNoMember`, which failed before). The other members are [protected by the table's version](bug-older-put-drops-value-of-untyped-put.md).

**Still open.** An insert, or a put that alters such a member, may have either notation, and only the Go type can tell. It gets the highest version, so a former notation causes a refusal instead of a loss.

**Test.** `TestRecordInFormerNotationStaysWritableAfterUntypedPut` failed before. `TestMemberThatUntypedPutAltersInFormerNotationStaysWritable` is expected to fail.

**Cost.** The first write with a new schema version commits the catalog, as it did before.
