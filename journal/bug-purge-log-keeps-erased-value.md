# The primary's purge log kept an erased index value

**Found by** `TestCopies`, in 1 of its first 300 seeds. That seed did not replay, so its own order of events is unknown.

**Cause,** by reading, and reproduced by the test below. An erasure removed only the entries that the log had at its last stage. Another call of the same job could add
the same keys later, and be killed. A running replicator removes such an entry after 30 s.

**Fix.** The erasure also removes every entry that overlaps its own keys.

**What remains.** A call that is paused beyond the end of the erasure can still add an entry, until it finishes, a replicator removes that, or the next erasure does.

**Test.** `TestErasureUnlogsPurgesOfItsSlowerCall`, which fails without the fix.

**Cost.** No request. A concurrent erasure of overlapping keys may lose its entry, and the standby then compares the whole partition.
