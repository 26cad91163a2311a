# A put dropped bits of a record from the command line

**Found by** a model-run test on real processes.

**Symptom.** `ledger table insert` stored the mask 15. A release that knows three bits, and names the mask in `WithSchemaVersion`, turned it into 7.

**Cause.** An untyped insert had version 0, and a put discards the named members of a lower version.

**Fix.** The catalog has the highest version of a table's records, and untyped writes get that. [How puts decide](put-proofs.md) has the options.

**Test.** `TestUntypedWriteGetsSchemaVersionOfTable` failed before.

**Cost.** An untyped transaction reads the catalog: 150 ms instead of 100 at 50 ms per request. An untyped value in a former notation is no longer migrated by a put, which is refused. A table of version 0.5 is protected from its first typed write with this version on.
