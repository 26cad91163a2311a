# A changed index function admits a duplicate

**Fixed for declared indexes. For functions it is open.**

**Found by** an independent model-run test of the manual's caveats.

**How it showed.** A release converted email addresses to lower case in its unique index, without `WithVersion`. It then inserted a second `Ann@example.com`.

**Cause.** The new entry has another key than the stored one, so its insert succeeds. The function was compared with stored data only when a write replaced a record.

**Fix.** Before an instance adds its first value to a unique index, it compares the function with 16 records from each end of the index, and with the first 16
of the written parent. While one differs, new values get `ErrSchemaMismatch`. That detects a change that affects most records, any change in an index of up to 32 entries
that affects one of them, and usually one of leading spaces or capitals. The sample is read outside the transaction, which reads it again only to confirm a difference.

The first version confirmed through reads that include the transaction's own writes, and so compared a new value with its old manifest.
Seed 8 of `TestLifecycle` found that false refusal.

**What remains, and why.** A function is opaque Go code, so Ledger can only call it. For any record that an instance has not read, some function differs from
the old one for that record's value alone, and agrees with all that the instance has seen. The new record is no evidence, because the old function's result for it was never stored.
Complete detection therefore reads every record before a process's first write. That is `VerifyIndexes`, and it cannot precede each start with 2 billion records.
It would also miss what an older instance writes afterwards.

**Rejected without a trial.** A hash of the machine code changes with the compiler, and misses the functions that it calls. Results for made-up records would run the
application's function on values that it has never had, and existing indexes have none stored.

**Tried.** Each insert also looked up other spellings of its value, and compared the function with the records that it found. The index had 50,000 addresses, five of them in another spelling and outside the sample.
The new function folded case, trimmed spaces and removed a `+` suffix. Times are means of 50 inserts in one run, in virtual time under the standard profile.

| Lookup | Duplicates refused | Insert |
| --- | --- | --- |
| None | 0 of 5 | 137 ms |
| The value in capitals, and with a capital first letter | 0 of 5 | 180 ms |
| Every ASCII case of the value, by a walk of the index | 2 of 5 | 188 ms |

It would pass the expected failure, and leave the bug: only the function knows which values it unites. It was not kept.

**Tests.** `TestChangedFunctionAddsNoUniqueValue` and `TestChangedFunctionIsDetectedByRecordWithoutEntry`. `TestChangedFunctionIsDetectedByAnyRecord` is an expected failure. For a while it was replaced by a test of `VerifyIndexes` alone.

**Cost.** Once for each instance and unique index, a write takes three more range reads and reads up to 48 records. A table that already has a record of
another function in the sample refuses new unique values until its index is rebuilt.

**How it ended.** A [declared index](declared-indexes.md) stores its fields, so every change is refused: `TestChangedIndexDefinitionIsAlwaysRefused` has the data of the expected failure. For a function, a new version is the documented obligation of the caller. The sample now also covers non-unique indexes, whose lookups silently omitted records.
