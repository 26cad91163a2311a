# A retention pass after a merge ends a feed or page cursor that has missed nothing

**Found by** an independent model-run test of merges. Version 0.3 (fa7faaa) has it too.

**Symptom.** A reader's idle partition merges, and a pass trims the neighbour's keys before the reader continues. It gets `ErrHistoryUnavailable`,
although none of its keys has lost a version. With a `HistoryAge` of 200 s, that ended a running feed after a pause of 185 s, and a page cursor after about 142 s. It ended a stopped feed's cursor too.

**Cause.** The pass's floor has the policy's scope (`raiseFloor` in `internal/format/compaction`), and so covers both sides of the merged head.
The reader's timestamp is that of its partition's last commit, which may be much older than its last call. A feed does not protect an idle position (`getNeededTimestamp`).

**Options.** Raising the position of an idle partition needs a PUT for each, and protecting it would stop retention for as long as the feed runs.

**Failed attempts.** In a merged head, the floor covered only the span of the keys that had lost an item. That still ended the feed, because the pass also removes the commit records of the idle keys.
With the span of the removed versions alone, and a second floor for commit records, the feed continued. But the floor's bounds are keys, and the head kept one after
its range was erased (`TestRangeErasureLeavesNoTrimmedKeyInMergedHead`). The span also covers idle keys between two trimmed ones.
A floor that is too narrow gives wrong answers, where the present one only refuses.

**Fix.** Floors stay coarse, and cursors stay young. Under a policy, a feed advances its idle heads to the last multiple of an eighth of the retained history, so all feeds share those PUTs.
The first page of a listing does the same. A position that is older than `HistoryAge` is still refused.

**Limit.** Feeds and listings read the policies once a minute. A position from before they have seen a policy can be older than its `HistoryAge`, and is then refused.

**Second fix.** Only `DB.ListPage` did that at first. The page cursor of a table still ended.

**Third fix.** A listing knew only the policies that its instance declared, so the cursor of any other, such as a `ledger` command, still ended. It now reads the stored ones.
To keep that GET out of most calls, it first lists the page, and consults the policies only if there is a cursor with a timestamp over 5 s old. It lists again if that is too old.
A listing of one page therefore no longer takes a PUT. The cursor of an index follows its table's policy.

**Tests.** `TestPassAfterMergeKeepsFeedOfUntrimmedKeys`, `TestPassAfterMergeKeepsPageCursorOfUntrimmedKeys`, `TestPassAfterMergeKeepsPageCursorOfIdleParent` and `TestPassAfterMergeKeepsPageCursorOfInstanceWithoutPolicy`.

## What is open

A position that is older than the `HistoryAge` is still refused, so the test has its first input again and is expected to fail. Its variant with a recent checkpoint passes under another name.
The highest timestamp of a removed version would make that input pass, and fail again beside any busier neighbour, so it was not stored.

Two more designs were compared by reasoning, and not built:

| Design | Why not |
| --- | --- |
| A pass raises one floor for each former partition | Any stored bound of a salted start key may have only three bytes, so it would separate only partitions with different prefixes |
| A floor also stores the timestamp of its last removed deletion. Above that, a reader is complete unless it meets a version that is newer than its position and not above the floor | It is exact and stores no key. But one deletion or expiry in the neighbour refuses the reader again, and every kind of read would need the rule |

A removed key leaves no trace, so only a stored bound can say on which side of the reader it was.
