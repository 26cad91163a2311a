# A confirmed write to an appended key was lost

**Found by** an independent model-run test of store-only commits, and again by a checker of recorded histories.

**Symptom.** A transaction put, deleted, added to or inserted `Commit.GetAppendKey(...)` while that append was still an intent. It was confirmed, but reads
kept returning the appended value, the insert did not fail, and `ledger verify` reported inconsistent timestamps. It took no fault.

**Cause.** `conflictsWith` compared the writes of single keys only with intents that were no appends. The Resolve then replaced the key's newer version without comparing timestamps.

**Fix.**
- A write of a single key and an append that can get that key conflict, whichever is the intent.
- An instance of an earlier release can still store such a write. A Resolve therefore looks for later versions of its appended keys, in the buffers and in both trees,
  and puts the append into the history below them. Until then, a read of that one key returns the appended value.

**Tests.**
- `TestEveryWriteFollowsEveryCommittedWrite` and `TestEveryReadFollowsEveryCommittedWrite` run every kind of write and read, in a Commit and in a Prewrite, after every kind
  of write as an intent, a buffered version and a flushed one. Without the fix, exactly the 12 writes of single keys after a tentative append fail.
- `TestAppendIsBlockedByTentativeWriteOfItsKey` and `TestLateResolutionStaysBelowLaterVersions` fail without it too.
- Without the fix, the simulation's `TestOutcomes` fails in 31 of 60 seeds, and `ledger audit` reports lost writes within 30 s.
- `TestOperatorRepairsAppendThatReplacedLaterVersion` follows [the runbook](../docs/runbook/lost-append-write.md).

**Wrong guesses.** The first fix used the rule for reads: a conflict with every append whose range has the key. A pending append then blocked the deletion of other
transactions' events, which `TestPendingAppendIsPushedPastFlushedAppend` showed. The key names its transaction, so the rule now compares that.

`EraseKey`, and then a new value with `EraseHistory`, were expected to repair a damaged key. Both leave stubs with the wrong timestamps, so the runbook erases the key as a range.

**Cost.** A write of a key that is still a tentative append looks up its status first. The Resolve of an append reads nodes if later commits beside its key have been flushed.

An independent model-run test of that fix found that a read of one key still preferred the intent to an earlier release's later version, so an increment lost that write.
Such a read now takes the newest version of the key's history. `TestReadPrefersLaterVersionToIntentOfAppend` failed before.

**Damage that `verify` cannot find.** An independent model-run test of the runbook saw no fault after fa7faaa had added 3 to an appended 5. On real processes, it depends on the resolver.
If fa7faaa resolves the append, the value is 5, and `verify` reports the add, insert or put. If version 0.4 does, or none has, the value is 3 and `verify` reports none of them.
The histories of the three are equal, because a version has only the result of its write, and the put is valid. The runbook now says so.
