# A head could reference the placeholder of a node

**Found by** a model-run review of the [reservation of node names](bug-late-upload.md), before any release had it.

**How it showed.** In a scripted test, the store refused the PUT that replaces a placeholder. The flush, split or merge succeeded, and other instances then read its keys as absent.
S3 gives that answer, as a 404, if something else has deleted the placeholder.

**Cause.** A failed condition counted as success. That was right for `If-None-Match` on a random name, which only another copy of the PUT can fail, but not for `If-Match`.
The placeholder also had the ID of its node, so readers accepted it as a leaf.

**Fix.** After a refusal the edit reads the object, as it does for a reused one, and goes on only if that has its bytes. A placeholder has another ID in the same slot, so a reader treats it as reclaimed and reports `ErrCorrupt`.

**Wrong guesses.** A sweep that overwrites a placeholder was safe before: it first raises the watermark, which refuses the edit. So was the merge of a frozen head, which confirms only the lower one: an erasure first changes that one's trees.

**Cost.** One GET when the reply to a hedged PUT is a refusal.

**Tests.** `TestEditInstallsNoPlaceholderAfterRefusedNodePut`, `TestEditInstallsNoNodeWhosePlaceholderWasDeleted` and `TestPlaceholderIsNotReadAsNode` failed before the fix.
`TestEditInstallsNoNodeWhosePlaceholderWasSwept`, `TestSweepThatReadPlaceholderKeepsInstalledNode` and `TestPausedAbsorbStoresNoErasedValue` cover the wrong guesses.
On a directory with the placeholder of a killed flush, the program of fa7faaa listed, verified, backed up and restored all records, and its `gc --full` overwrote the placeholder.
