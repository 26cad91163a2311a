# An import spreads a trimmed floor to the keys of other partitions

**Open. Found by** an independent model-run test of merges. The third release (fa7faaa) has it too.

**Symptom.** After `ledger export --history` and `ledger import`, the copy refuses a feed's cursor with `ErrHistoryUnavailable`, although the source accepts it.
The feed's partition was idle while its policy trimmed another. A copy by `ledger backup` and `ledger restore` accepted the cursor.

**Cause,** by reading. A trimmed floor has the policy's scope, and only its head's range limits it. `visitVersions` in `internal/read` collects the floors without that range.

**Options.** No fix has been tried. An export could restrict each floor to its head. It would then hold the source's start keys, and a floor for each policy in each partition.

**Test.** `TestImportKeepsFloorFromKeysOfOtherPartitions` is expected to fail.
