# Late uploads hold erased data

**Found by** an independent model-run test of the known issues, on real processes. Late nodes are prevented. Other late requests are only removed afterwards, which is open.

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

## Late nodes

**Cause.** A flush, split or merge that had copied a value could be paused before the PUT of a new node. The only condition of that PUT was that its random name was unused, so no erasure could make it fail.

**Fix.** The edit stores a placeholder under each new name, confirms that the trees that it copied are current, and then replaces the placeholders by their ETags. A purge before the confirmation
ends the edit. After a later purge, the erasure's sweep lists the placeholders and overwrites them, so the late PUT fails. A placeholder is a valid node that no tree references, and earlier releases sweep it as such.

**Wrong guess.** This had been thought to need a new storage format, with the names in a head. Large values need nothing: the object of a committed one exists, so a late copy of its PUT fails.

**Cost.** One more small PUT for each node with a new name. Each such edit takes one more GET of its heads, and two more round trips. These are single runs in virtual time, with version 0.4's other fixes. The full load on real machines has not been measured again.

| Figure | Before | After |
| --- | --- | --- |
| $ per million commits at a tenth of the load, peer and store-only mode | 2.48 and 14.93 | 2.55 and 15.51 |
| `publish` p99 there, ms | 265 and 323 | 264 and 332 |
| `ImportParent` of 100,000 records, which waits for flushes | 23 s, 11,522 PUTs and LISTs | 39 s, 17,470 |
| `DeleteParent` of as many, with its compaction | 4,642 PUTs and LISTs | 7,663 |

The first version could [install a placeholder](bug-placeholder-installed-as-node.md).

**Test.** `TestPausedEditStoresNoErasedValue` failed before the fix.

## What stayed open in version 0.4

- A process of an earlier release reserves no name, and no other process can make its PUT fail. `TestStoreHasNoValueAfterItsErasure` is an expected failure.
- A paused caller can post a committed call to an outbox or mailbox again. `TestFullGarbageCollectionRemovesLateMailboxCall` marks that as an expected failure.
  A late intent can name an erased key, and an import that created no database can store a late node. Reservations for these were not built: the first two would add round trips to commits.

A process that survives removes its own upload. For one that dies, the sweeps after 15 minutes and a day do so, and `gc --full` at any later time.

## How it ended

The scheduled sweeps never end. In version 0.5 their interval doubled up to 32 days. It is now a day, so each head that has ever had an erasure is swept daily, which lists its objects.
`TestUploadOfAnyDelayIsRemovedWithoutOperator` releases an upload after 0, 3 and 100 days. That an upload exists until the next sweep is a documented limit.
