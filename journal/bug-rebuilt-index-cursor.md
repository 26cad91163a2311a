# Valid cursors of a rebuilt index got ErrInvalidArgument

**Found by** an independent model-run test of a rolling upgrade. The second symptom was found by reading the code. Version 0.3 (fa7faaa) has both.

**Symptoms.** A page cursor from before the rebuild of its index, or the drop of its table, got `ErrInvalidArgument`, where the manual promises `ErrHistoryUnavailable`.
A cursor from after the rebuild got the same error on an instance that had cached the earlier catalog, although a cursor must continue on any instance.

**Cause.** The digest of a cursor covers the key range, which has the index ID. It is compared before any head is read, so no fence reported the outdated catalog.

**Fix.** After a mismatch, `ListPage` loads the catalog, and starts again if that is newer. Otherwise it compares the digest with that of the same query in each dropped index.
The cursor of another query still gets `ErrInvalidArgument`. While the index is dropped or being built, the error stays `ErrIndexNotReady`.

**Rejected.** Reading the catalog at the cursor's timestamp would let a cursor of another database advance a clock.

**Cost.** A mismatched index cursor costs one read of the catalog, and one hash for each dropped index. Cursors are unchanged.

**Tests.** `TestCursorOfDroppedIndexHasNoHistory` and `TestCursorOfRebuiltIndexContinuesOnInstanceWithEarlierCatalog` failed before the fix.
