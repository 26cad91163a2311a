# A tenant import or restore committed a stream out of order

**Found by** an independent model-run test of clients and connectors. Version 0.3 has it too.

**How it showed.** A consumer paged with `Query.After` while `import-parent` or `restore-parent` wrote a stream of 4,096 events. It missed 1,336 of them, without an error.
Feeds, also ordered ones, and fleetapi's webhook delivered the stream out of order. It took no fault, only a stream that exceeds one transaction.

**Cause.** `commitChanges` committed three batches at once. An imported event keeps its position, so a consumer that had read a later batch continued after the earlier one.
The undo of an import or restore uses the same function. An interrupted call could also leave a later batch without an earlier one.

**Fix.** A batch that starts with an event waits for the previous batch, and is not committed if that fails (`Batcher.RequiresOrder`). The events of a stream are adjacent and ascend, so the committed ones are always a prefix of its changes.
The batch receives its predecessor's error, because the group's context is cancelled only after the predecessor has returned.
No attempt failed. Committing all batches serially was rejected, because it would also slow the records of tables, which need no order.

**The same mistake elsewhere.** By reading the code, there is none: a divided batch commits its halves in order, a raw import commits serially, a bulk load creates a new database, and an index build writes no event.

**What it does not change.** A history that an earlier release wrote keeps its order. A restored event keeps its old position, so a `Query.After` consumer that has read a later event, also one appended during the call, does not get it.

**Cost.** An import of 40,000 small events into a one-node stand-in took 12.4, 12.1 and 11.9 s instead of 6.7, 6.4 and 6.6 s, in alternating runs on a busy machine. Batches of table records still commit in parallel.

**Tests.** `TestInterruptedAndRepeatedImportCommitsStreamInOrder`, `TestUndoCommitsStreamInOrder` and `TestRestoreCommitsStreamInOrder` failed in 10, 9 and 7 of 10 runs without the fix.
`TestOrderedBatchStartsOnlyAfterPreviousBatchSucceeds` covers a failed predecessor.
