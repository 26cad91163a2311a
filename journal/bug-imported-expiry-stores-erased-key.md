# A running import stored the key of an erased stream again

**Found by** an independent model-run test of moved logs. [The fix for expired events](bug-tenant-move-hides-expiry.md) caused it.

**How it showed.** A stream was erased between an import's records and its expiries. The events stayed erased, but later exports had the stream's key.

**Cause.** The expiries lacked the check for later erasures that records get. The erasure of a stream does not revoke the import's claim.

**Fix.** Each transaction of expiries calls `findRecreatedKeys`, and skips those keys. Like a restore, it reads `erasureKey`, so that it cannot commit after an erasure that it has not seen.

**Wrong guess.** A first test also erased a stream of which the destination had no version yet. That erasure removes nothing and leaves no floor, so it counts as earlier than the import, as it does for records.

**Cost.** One history scan per transaction of expiries, and a retry if any erasure ends during it. Not measured.

**Test.** `TestResumedImportStoresNoExpiryOfErasedStream` stalls the import at each request, and fails without the fix. It passes without the read of `erasureKey`, which is for an attempt that starts between an erasure's deletion and its purge.
