# fleetapi listed a version that was never committed

**Found by** an independent model-run test of the clients.

**Symptom.** After the erasure of an org, the history of a new channel had an item with an empty version.

**Cause.** `listHistory` ignored `Exists`, so deletions and the marker of a gap became items.

**Fix.** It skips them.

**Test.** `TestHistoryListsOnlyVersionsAfterRemovalOfOrg` failed before the fix.

**Cost.** The scan has no limit, so it can read ahead of the page.
