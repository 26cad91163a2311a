# DropIndex left entry keys in stored objects

**Found by** a model-run comparison of the promises with the code.

**How it showed.** After `DropIndex`, stored objects still had keys of its entries, which contain index values. No read returned them.

**Cause.** The drop trimmed the entries. It kept the commit records, whose keys can be those of entries, and left the replaced nodes to garbage collection.

**Fix.** It erases them, as `FinishDrops`, `DropTable` and every erasure of a record already did. The separate trim is gone.
The records and their manifests are not part of the index, and keep their values.

**Wrong guess.** That seemed to be one call. But the erasure waited for the lease of a stalled reader, whose intent in another head named index keys, and
`TestReaderOfDroppedIndexDoesNotCommit` failed. The drop now aborts such readers.

**Cost.** A drop takes the seconds of an erasure, reads every head twice, and waits for a backup that delays erasures. A writer of the table
with an unknown outcome can get `ErrHistoryUnavailable` from `ResolveToken`, if its commit record had the key of an entry.

**Test.** `TestDroppedIndexLeavesNoKey` was the expected failure.
