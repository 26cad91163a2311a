# An append did not wait for its retention policy

**Fixed.** A model-run test on real processes found this gap in [the fix for unstored policies](bug-unstored-policies-lose-values.md).

**Symptom.** A running release declared a `MaxAge` of 3 s for a log. A process of the next release declared a year, appended one event and ended without `Close`. Of 8 such events, 4 to 6 were deleted.

**Cause.** The commit waited only for the policies of keys that it writes one by one. An append's key is unknown until the commit, and was not among those. Nor were deleted ranges, whose history a shorter `HistoryAge` would remove.

**Fix.** It also waits for each unstored policy that overlaps an append's prefix or a deleted range.

**Cost.** Those commits wait once for the policy's GET and PUT, as puts do. In a group of tables they also wait for the policies of sibling tables.

**Test.** Both cases of `TestAppendAndRangeDeletionFollowStorageOfTheirPolicy` fail without the fix.
