# Every table call proves its key type, and only writes register a table

**Problem.** A table can be dropped and declared again with another key while older instances run. Writes and index reads compared their declaration with the catalog, and each other call had to remember to.
A test that calls every exported method with an outdated declaration failed in 78 of 204 cases. Among them were [erasures](bug-erasure-ignores-key-type.md), drops and [counts](bug-count-ignores-key-type.md).

**Decision.** `Catalog.CheckKeyType` is the one comparison. A call has one of three proofs: a catalog that was current during the call, the cached catalog and a fence, or a stored key that it has decoded.
Tuples are self-describing, so one key shows the type of its table.

| Option | Result |
| --- | --- |
| Read the catalog before each call | Not built. It adds a round trip to each read |
| Bind each read to the cached catalog, with the table's own fence | Not built. The first read of an instance takes one more round trip, and each state of an index build wakes all waits on the table |
| Check only the calls that can answer wrongly | Not built. An absent key is a true answer, but an outdated program would take its table for empty |
| A fence with a subject of its own, and the catalog only after a read that has decoded no key | Chosen. Only the fences without a subject apply to it, and the drops of version 0.5 raise those too |

Virtual time at 50 ms per request, as first call of an instance / second call. Tables of 10 and of 20,000 records gave the same differences.

| Call | Before | After |
| --- | --- | --- |
| `LoadRecord` of an existing key, 10 records | 50 / 50 | 50 / 50 |
| `LoadRecord` of an absent key | 50 / 50 | 100 / 50 |
| `LoadRecord` in a table that has never been written | 50 / 50 | 100 / 100 |
| A lookup in an index of such a table | 200 / 50 | 50 / 50 |
| An empty `ScanRecords` | 50 / 50 | 100 / 100 |

A scan and a history cannot start again once they have yielded, and other tables of a group raise the same fence. They therefore declare none, and read the catalog if they are empty. A feed reads it at its start.

**Registration.** A read leaves an absent table absent. `BuildIndex` and `DropIndex` register one only if the list of dropped tables is complete and lacks it. Without that exception, an older release that writes first would create a new table without the index that was just built.
A transaction that has read a key of an absent table [validates the catalog](bug-run-trusts-absent-table.md).
A transaction that has read an index of an absent table depends on the catalog. Its write therefore registers the table after the run and repeats it, so that it cannot wait for its own lock.

**Wrong guesses.** An untyped collection decoded any tuple, so its keys proved nothing until it compared their types. A history has an entry for a trimmed range under any key, which is no proof either.
The first version also read the empty entries of an absent table's index, which raised an idle expiry to 5.0 requests per second, above its bound of 4.
