# Late uploads hold erased data

**Found by** an independent model-run test of the known issues, on real processes. The mailbox part is fixed. The late upload itself is open.

**How it showed.** In a peer cut, a member was paused while it waited for the replies to its commits. Their values were erased, and the member then posted its calls
again. A mailbox kept them after `gc --full`, which promises to find late uploads.

**Cause.** Only erasures and scheduled sweeps scrubbed the outboxes and mailboxes. Neither those sweeps nor `gc --full` removed a late *intent* from an idle head.
A later model-run test of the operator's tools found that they also missed the late upload of an import that had created no database,
and that no sweep ran in a fleet that only read.

**Fix.** `gc --full` and the scheduled sweeps scrub the outboxes and mailboxes, and reclaim abandoned loads. They clear the abandoned intents of all heads, and then the
aborted statuses and rejections that name an index entry or a key of an erased range. A read, and not only a commit, now starts the due sweeps.

**Tests.** `TestInstanceThatOnlyReadsRunsScheduledSweep`, `TestFullGarbageCollectionRemovesLateMailboxCall`, `TestLoadStoredAfterErasureIsRemoved` and `TestIntentStoredAfterErasureIsRemoved` failed before the fix.

**Cost.** `gc --full` takes 2 to 3 s longer and one more GET per head. A round of scheduled sweeps reads every head twice.
An instance that only reads sends one more GET in 5 minutes. With read-only credentials, it logs a failure while a sweep is due.

## Why a late upload is not prevented

A process that holds a value may be paused just before the PUT of a new object. The only condition of that PUT is that its own name is unused, and the name is random,
so no write of the erasure can make it fail. Writers would have to record each name in a head first, so that the erasure can occupy it. That takes a new
storage format and one more PUT for each flush and large value, and was not built. A check of the clock before the PUT does not help, because the pause may follow the check.

A process that survives removes its own upload. For one that dies, the sweeps after 15 minutes and a day do so, and `gc --full` at any later time.
`TestStoreHasNoValueAfterItsErasure` is the expected failure.
