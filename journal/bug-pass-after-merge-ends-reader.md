# A retention pass after a merge ends a feed or page cursor that has missed nothing

**Found by** an independent model-run test of merges. The third release (fa7faaa) has it too.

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
The first page of a listing does the same in an instance that declares the policy. A position that is older than `HistoryAge` is still refused.

**Limit.** A feed reads the policies once a minute. A merge and the first pass of a new policy within that minute can still end it.

**Second fix.** Only `DB.ListPage` did that at first. The page cursor of a table still ended.

**Still open.** A listing knows only the policies that its instance declares. The cursor of any other instance, such as a `ledger` command, can end before `HistoryAge`.
Reading the stored policies would take a GET for each first page, or a cache of them. Neither was built.

**Tests.** `TestPassAfterMergeKeepsFeedOfUntrimmedKeys`, `TestPassAfterMergeKeepsPageCursorOfUntrimmedKeys` and `TestPassAfterMergeKeepsPageCursorOfIdleParent` pass.
`TestPassAfterMergeKeepsPageCursorOfInstanceWithoutPolicy` is an expected failure.
