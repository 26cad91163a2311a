# A late `read-only off` undid a later `read-only on`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `ledger read-only off` stalled and was killed. `ledger read-only on` succeeded, and the operator took the last backup. The stalled PUT
then landed, a write committed, and the restore lacked it.

**Cause.** The state is the parity of a fence's version. A call that found the requested state stored nothing, so the earlier call's version was the higher one.

**Fix.** Each call first stores a sequence number in one head, and derives its version from that. A later call always has a higher version.

**Rejected.** Adding 2 to an unchanged state. That can protect only one direction: if both do it, an earlier call that changes nothing outranks a later one that does.

**Test.** `TestStalledSetReadOnlyDoesNotUndoLaterOne` covers both directions, and failed before the fix.

**Cost.** One more GET and PUT per call, and a call that changes nothing now writes every head.
