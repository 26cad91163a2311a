# Store-only closures starve on a hot record beside peers

**Fixed.** **Found by** an independent model-run test with real processes. It is a regression of `00768a1a`, and was never released.

**How it showed.** Two peers rewrote one key 300 times per second, and a store-only process did so with 24 clients. Of its 53 calls, 35 failed after 30 s. Version 0.5 failed none.

**Cause.** [That change](bug-hot-record-collapses.md#three-more-ways-into-the-locks) keeps a closure that has lost to an add out of the locks while its instance has other closures on the key.
It took every loss that was no race on equal terms for one to an add. But a loss to the turns of an owner is no such race either, and only a lock stops those.

**Fix.** A closure that reaches its head through the owner's mailbox leaves its instance's queue after such a loss, as before that change (`hasBusyOwner`).

**Cost.** The peers wait for those locks, as they did in version 0.5. In 200 runs of the test, the 24 closures took 3.9 to 5.2 s, and the slowest call of a peer 4.3 to 8.5 s. Without the fix, that took 0.5 s.

**Test.** `TestStoreOnlyClosuresCommitBesideTurnsOfOwner`.
