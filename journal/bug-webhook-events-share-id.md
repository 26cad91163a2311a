# Two webhook events had one ID

**Found by** a model-run test of fleetapi in version 0.5.

**Symptom.** One `ledger table commit` appended two audit events, and a receiver that ignores repeated IDs dropped one.

**Cause.** The ID was that of the transaction.

**Fix.** Every append but the first of its transaction adds its index, from the new `Position.GetAppendIndex`. A hash of the position needs no new method, but changes every ID, so a restored org would be billed again.

**Cost.** None.

**Test.** `TestWebhookEventsOfOneTransactionHaveDistinctIDs`.
