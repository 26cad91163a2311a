# A transaction takes a table with another key type for absent

**Found by** a model-run test on real processes, without a fault.

**Symptom.** A closure reads a billing record and a dropped table. Another process creates that table with another key type, and changes billing in the same commit.
The closure sees the new billing record, takes the table for empty, and commits. It should get `ErrSchemaMismatch`.

**Cause.** A catalog that was current during the call is not ordered with the run's later reads, and a registration raises no fence.
The window was the rest of one run, until [reruns shared a load](bug-unwritten-table-slows-reads.md). It was then the whole call.

| Option | Result |
| --- | --- |
| Load the catalog in each run again | Not built. A hot record had 17 commits per second that way, and the window within a run stays |
| Let a registration raise a fence | Not built. Version 0.5 raises none |
| Read the catalog in the transaction, at the read of the table | Chosen for read transactions and waits. Each closure that reads and then writes a new table would run twice |
| Read it in the transaction after the closure, unless the run has written that table | Chosen for read-write transactions, also after an error of the closure. A turn reuses the read |

**Cost.** Only transactions that read an absent table pay. Any change of the catalog now conflicts with them.
300 closures on one hot record made 226 commits per second with peers and 190 in store-only mode, without a failure, in one run each on a busy machine. Earlier runs without the validation had 1,358 and 550.
Without leases, a read transaction takes 150 instead of 100 ms at 50 ms per request, if the catalog has its own partition. The median of a leased poll was 0.7 ms.

**Not covered.** A read with `MaxStaleness` still accepts the cached catalog.
By reading, a rerun that holds a lock on the catalog and is the first to need a new notation there waits for its own lock. That was already so after an index read of an absent table.

**Tests.** `TestRunOnUnwrittenTableDetectsRegistrationWithOtherKeyType` fails without the fix. `TestFirstWriteAfterReadOfUnwrittenTableRunsOnce` guards the count of runs.
