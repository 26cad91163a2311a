# Over 256 retention policies hid the history of other keys

**Found by** an independent model-run test of feeds and retention.

**Symptom.** Of 600 tenants in one partition, every second had a policy. `AsOf` gave `ErrHistoryUnavailable` for 44 of the others, and a history had a false gap.

**Cause.** A head kept 256 history floors. Above that it joined neighbors, and a joined floor covers the keys between them.
The floors of policies also counted against the documented 256 erased ranges.

**Fix.** The limit counts and joins only the floors of erasures, whose count grows without bound. The count of the others follows that of the policies, tables and indexes.
The format is unchanged. Floors that were already joined stay joined, and an earlier release still joins them when it runs a purge.

**Test.** `TestManyPoliciesKeepHistoryOfOtherKeysReadable` failed before the fix.

**Cost.** A head has one floor, of two keys and about 20 bytes, for each policy that has trimmed it. Thousands of policies in one partition enlarge each of its commits.
