# Reads stall when two zones lose the store in turn

**Fixed.** No answer was wrong. Version 0.5 has the stall too.

**Found by** a tester, with eight processes: half lost the store and recovered, and then the other half lost it. All members answered almost no read for 4.5 s, against the usual 1 s.

**Cause.** A member resigns if its own probe of the store fails while those of its peers succeed. It asked only peers that had not resigned. The first zone stays resigned until its next probe and its backoff have ended,
so the second zone asked only itself, and took the fault for a shared one. That comparison timed out after 2 s, and the next followed 2 s later. The backoff itself was the first guess, but is only 1 s after a first fault.

**Fix.** A member whose store is silent also asks up to three resigned peers, after the others. The count of required successes is unchanged.

| Longest read in the recovered zone, virtual time | Runs | Seconds |
| --- | --- | --- |
| Before | 20 | 5.0 to 5.3 |
| After | 210 | 1.2 to 1.6 |

**Cost.** Up to six more PUTs per comparison. If the first zone's backoff is longer, after repeated faults, no member has units until it ends, and each reads the store itself.
A read that a member without the store has begun to answer itself still waits for its store.

**Test.** `TestReadsResumeAfterTwoZonesLoseStoreInTurn`.
