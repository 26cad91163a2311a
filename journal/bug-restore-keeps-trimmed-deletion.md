# A restore kept a trimmed deletion, and dropped the values after it

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A key had the commits `v0 deleted deleted v1 v2 v3`, and retention trimmed it between two backups with history. The source listed `gap v3`.
The restored database listed `gap deleted v3`, which says that the key was absent while it had `v1` and `v2`. Under load, 246 of 17,159 histories were wrong.
In the same way, a restore stored the key of a twice-deleted record after `DropTable` had removed it.

**Cause.** [Passing trims on](bug-version-0.2-trimmed-erasure.md) dropped the trimmed values and the deletions that ended them. A trim also removes
a deletion that follows no value, and an append's expiry unless it is the last of its prefix.

**Fix.** The filter applies the rule of a purge: it drops a version only if no earlier one of its key remains. What remains is a suffix, so no value loses its deletion.
The export checks the same rule against the source, and replaces the floor's keys where the source has kept such a deletion. An expiry is dropped only if a
trimmed value may follow it. A partition that had trimmed only deletions passed nothing on, and now does. An import's digest is computed before this filter, and is unchanged.

**Rejected.** Dropping every deletion below the floor revives a value that `MaxAge` alone retains.

**Cost.** An increment with history also reads the versions below a trimmed floor in partitions that have purged no value, as after a restore.
It repeats the floor's keys in a partition as long as one of their histories starts with a deletion below the floor.

**Tests.** `TestImportKeepsNoExpiryBeforeTrimmedValue`, and 7 of the 8 cases of `TestRestoreHasSameDeletionsAsTrimmedSource`, failed before. The eighth has the retained value.
