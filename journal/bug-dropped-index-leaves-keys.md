# DropIndex leaves entry keys in stored objects

**Open.** Found by a model-run comparison of the promises with the code.

**How it shows.** After `DropIndex`, stored objects still have keys of its entries, which contain index values. No read returns them.

**Cause.** The drop trims the entries. It keeps the commit records, whose keys can be those of entries, and leaves the replaced nodes to garbage collection.

**Why it is open.** Erasing them is one call, but writers of the table keep running during the drop. One with an unknown outcome would get `ErrHistoryUnavailable` from `ResolveToken`.
The gain is small too, because the records and their manifests keep the same values. `FinishDrops`, `DropTable` and every erasure of a record do destroy the keys.

**Test.** `TestDroppedIndexLeavesNoKey` is an expected failure. It also checks that `FinishDrops` leaves none.
