# The purge log keeps an erased key

**Found by** `TestCopies`, in one new seed (2073). The run had no trace, so its cause is inferred from a scripted test with the same symptom.

**Symptom.** After an erasure, the primary's `standby/purges` held an erased index value.

**Cause.** Two calls run one job. The slower one logs its purges after the other has completed, and is killed. Only a replicator removed such an entry, so it stayed while none ran, and for good after a promotion.

**Fix.** The sweeps that follow every erasure, and `ledger gc --full`, remove the entries of erasures that the log has had for `ReclaimDelay`. Until the next sweep the entry stays, as a [late upload](bug-late-upload.md) does.

**Cost.** One GET for each such sweep, and a wait of `ReclaimDelay` if an erasure is running. A replicator that starts after the sweep compares the partitions of that erasure.

**Test.** `TestSweepUnlogsPurgesOfKilledCall`.
