# An ordered feed split a small transaction

**Found by** an independent model-run test of clients.

**Symptom.** A transaction of 4,096 changes and 33 KB preceded a backlog of more than 16 MiB. An ordered feed delivered 4,095 of its changes above the batch's
checkpoint, and the last one in the next batch. It took no fault.

**Cause.** A full buffer was halved by the count of changes. If the next timestamp had half of them, the feed took it for one large transaction, and delivered
what it had read. The same step split a small transaction that shared its timestamp with a large one.

**Fix.** The buffer is halved by bytes. A transaction spans batches only once the feed has measured more than 9 MiB of it, with 72 bytes for each change besides
its key and value. The other transactions of that timestamp stay in the buffer, and the cursor leaves out their keys.

**Tests.** `TestOrderedFeedKeepsSmallTransactionWholeBeforeBacklog` and `TestOrderedFeedKeepsSmallTransactionWholeAtTimestampOfLargeOnes` fail without the fix.

**Cost.** Small transactions with one timestamp are in one batch, whatever their total size: a cursor names keys and timestamps, and no transaction.
While the keys of such a transaction alternate with those of a large one, the cursor lists them.

**Wrong guess.** The second test first required a short cursor from the ordered feed too. No cursor can be short in that case.
