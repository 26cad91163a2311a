# An erasure makes reads of other data fail

**Found by** an independent model-run test of removals, on real processes. The listing of the present is fixed. The earlier reads are [partly](#narrower-floors) fixed.

**How it showed.** At any time after a range erasure, a listing without options could get `ErrHistoryUnavailable`.

**Cause.** The listing also spanned an idle head with a pending intent. That intent could commit just above the head's old clock, so the snapshot's stable timestamp
fell below the floor in the other head.

**Fix.** A listing pushes such an attempt past its timestamp. If the attempt has committed below the floor meanwhile, the listing takes a new cut.

**Test.** `TestListingOfPresentPassesFloorOfOtherPartition` failed before the fix.

**Cost.** One status lookup, and at most one PUT, for each such attempt.

## What stayed open in version 0.4

An erasure of a record raises a floor over each whole index. An earlier listing of that index, or an earlier lookup that finds nothing, then gets
`ErrHistoryUnavailable`, also for another tenant. So does a feed or an earlier listing whose range includes an erased tenant.
`TestErasureKeepsEarlierLookupOfOtherValue` is the expected failure.

`ResolveToken` gets that error for another tenant's attempt that did not commit, if its commit record would have the key of an index entry, and the erasure has removed a later record in that index
(`TestErasureKeepsTokenOfOtherParent`). An attempt that has committed still resolves. The absence of a record is a lookup that finds nothing, so the next paragraph applies to it too.

The [drop of a grouped table](bug-drop-refuses-other-calls.md) ends the feed of a parent that had no record in it (`TestDropKeepsFeedOfOtherParent`). A floor for each parent would keep a part of the dropped keys.

No exact fix exists. A lookup of the erased value must be refused, because "not found" would be a wrong answer. If the lookups of all other values
succeeded, the refusal would identify the erased value, so the store would still hold it. A range that includes the erased data has no complete answer at all.

**Tried.** Unique values can get the 11-bit fingerprint that other index values have, with one condition less in `SetEntryFingerprint`. The expected failure then passes, and no other removal or scenario test fails.
It was discarded. Colliding values are still refused, and with a list of 100 candidate addresses the fingerprint would single out the erased one about 95% of the time.
That trades a part of the erasure for availability, whereas the refusal is never a wrong answer.

One more cause is [fixed](bug-erasure-lists-other-subtotals.md): under a joined floor of a loaded or restored database, an erasure ended the history of every total of its table.

## Narrower floors

Version 0.5 listed this as a limit, and its tests required the refusal. Three floors now cover less:

| Floor | Covers | Leaves in the store |
| --- | --- | --- |
| Of erased unique values | The values from the first byte of the lowest to that of the highest. A head joins all but the 7 latest of an index | That byte. A start key may already keep two |
| Of a dropped table in a group | The parents from the first to the last with a record, in each compaction step | Those two parent keys, as a start key or an erasure may |
| Of joined erasures | The parents that match a Bloom filter of 64 bits | Two bits for each erased parent |

With 1,024 erased parents in one head, the joined floors refuse 13 of the 1,024 parents between them. The 64 latest erasures are not joined, so a running feed or job of other keys is not refused. The filter fills as more are joined. The floors of indexes are no longer joined with those of other keys.

`TestDropEndsEarlierFeedOnlyOfParentWithRecords`, `TestErasureKeepsTokenOfOtherParent` and `TestErasureKeepsEarlierLookupOfOtherValue` require the right result again.
The last one marks a value with the same first byte as an expected failure: the argument above applies to it. None of this changes the requests of an erasure.
