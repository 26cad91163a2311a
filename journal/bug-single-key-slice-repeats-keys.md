# A listing across a slice of one key repeated keys

**Found by** the simulation, once in 200 replays of one seed: a page had the same appended key twice. That run had read leases, which were suspected first and were not the cause.

**Symptom.** In peer mode, a range read with a limit could return keys twice or out of order, with superseded or deleted values. Version 0.4 has the fault too.

**Cause.** A replica restricts a scan to its slice. If the slice has only one key, which takes a key and that key plus a zero byte as its bounds, and the caller expects one more entry, the
restricted scan is a point read. Its reply has the newest entry, and a pointer to the node with the older ones. The caller replaced that pointer by a remote subtree only if its own request
had been a point read. Otherwise it loaded the node and scanned all of it, without the buffers above it.

**Wrong guesses.** A stale route after the merge and split just before the read, which would move the scan backwards: every route checks its position. A buffer that is changed in place: none is.

**Fix.** The caller decides from the reply alone: it replaces every pointer in it. That also covers the replies of version 0.4.

**Test.** `TestListingAcrossSliceOfOneKeyHasOnlyNewestVersions` got `a1=new a2=new a1=old a2=old` every time.
