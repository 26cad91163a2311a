# An ordered feed held a whole direct load in memory

**Status.** Fixed for loads by version 0.5 and later. Open for an earlier load with over 20 MiB of small transactions at one timestamp after its own start, once nearly all their keys have been rewritten or deleted.

**Found by** an independent model-run test of the fix that keeps small transactions whole. No release has the fault.

**Symptom.** The versions of a `LoadPlan` had a transaction ID each and no timestamp. An ordered feed delivered the load of 202 MiB as one batch, and its process reached 657 MiB.

**Cause.** The feed retained all small transactions of one timestamp, and a load has one timestamp. A cursor has only keys and timestamps,
so it cannot stand between transactions whose keys alternate without growing with the load.

**Fix.** When small transactions exceed 20 MiB at one timestamp, the feed reads the record of the load, import or restore that created the database.
If the timestamp is at most 1 ms after that record's time, its changes span batches in key order.
A limit for every timestamp was rejected, because three concurrent commits of 7 MiB can share one and must stay whole.

**Second fix.** Loaded versions with later timestamps still counted as commits. A load now stores its highest timestamp, for one GET per partition (`TestOrderedFeedDividesLoadAfterLoadTime`).

**Third fix.** Above the last timestamp that it knows, the feed reads the current versions of up to 64 of the buffered keys. In a live tree, only a loaded version has the revision 0, in every release since 0.2.
One such version at or above the timestamp proves what a later load would have stored. The feed samples again as its buffer grows. `SplitsTransactions` bounds the batches of the remaining case.

**Failed attempt.** Dividing every timestamp above 20 MiB in a database that a load has created. The expected failure and all other feed tests then pass. But concurrent commits that share a timestamp
in a loaded or restored database could be split across batches, which is a wrong answer instead of a large batch. It was discarded.

**Rejected.** Recognizing a loaded version by its revision 0 in the history tree too, which stores 0 for commits as well. Dividing by transaction ID: a cursor has no position for that, so a restart would repeat changes.

**Tests.** `TestOrderedFeedDividesLoadWithTransactionIDs`. `TestOrderedFeedDividesLoadOfEarlierVersionAfterLoadTime` failed before the third fix, and `TestCommittedVersionDoesNotCountAsLoaded` guards it.
`TestOrderedFeedDividesRewrittenLoadOfEarlierVersion` is an expected failure.

**Cost.** At such a timestamp, loaded or restored versions with one transaction ID can be in several batches, as in version 0.2.
A feed that meets one lists and reads the load records once, and may read 64 keys for each further 4 MiB at that timestamp.
