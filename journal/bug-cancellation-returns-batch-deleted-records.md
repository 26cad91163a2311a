# A cancellation returned records that `DeleteRangeInBatches` had deleted

**Found by** a model-run test on real processes.

**How it showed.** A restore started during the deletion, deleted some records before the deletion reached them, and was killed. Its cancellation returned 654 of 3,000.

**Cause.** Without a limit, the call repeated the deletions of unfinished jobs only before its first page.

**Fix.** It also does so after its last page.

**Tests.** `TestCancellationKeepsDeletionInBatchesThatPrecedesJob` fails without it.

**Cost.** One more read of the jobs for each call: 2.91 s instead of 2.85 s for 20,000 records.
