# A restore beside `EraseHistory` deleted a record

**Found by** an independent model-run test of suspected faults, on real processes.

**Symptom.** Record B held a unique value that record A had had. After `EraseHistory` of B during the restore, B was gone, and the restore reported no deletion.

**Cause.** A's transaction deleted B, and relied on a later one to write B again. The second pass skipped B as erased. An erasure after the deletion also destroyed B's last value.

**Fix.** No record is deleted temporarily. The records that pass unique values to one another form a graph (`table/parent_dependencies.go`). Its strongly
connected components commit in order, holders first, and each in one transaction. The report now counts the pass that writes.

Keeping the deletion and writing B back from memory was rejected: once B is absent, `EraseHistory` and `EraseRecord` leave the same state, so that could revive an erased record.

**Tests.** `TestErasureOfHistoryDuringRestoreKeepsHolder`, `TestRestoreOrdersChainOfUniqueValuesAndRefusesOversizedCycle`.

**Cost.** Such records take a third pass, stay in memory, and commit one transaction at a time. A cycle that exceeds one transaction, which is about 2,000 records with
one changed index, gives `ErrTooLarge` and names a record whose deletion opens it. So do more than 128 MiB of such records. Both used to succeed.
