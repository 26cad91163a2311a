# The webhook posted restored events under one new ID

**Found by** an independent model-run test of the clients.

**Symptom.** After a tenant restore was undone, old usage events arrived again with one shared new `id`, so a receiver counted them twice.

**Cause.** The ID was that of the transaction that had written the version, which was then the restore.

**Fix.** The ID and the time are those of the append, which `Position.GetAppendCommit` reads from the key. The IDs of all other events are unchanged.

**Rejected.** Using the position as the ID. An event that is delivered before and after the upgrade would have two IDs.

**Test.** `TestWebhookKeepsIDOfRestoredEvent` failed before the fix.

**Cost.** None.
