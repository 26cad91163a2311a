# Version 0.3 imported deleted legacy keys as deletions

**Found by** a model-run review of the rollback, and reproduced with both commands.

**Symptom.** `ledger import --overwrite` of fa7faaa deleted a live key that an export without history listed as a deleted legacy value.

**Cause.** That release ignores `legacy` on a deletion.

**Fix.** Such a line of a full export has the field `requires_newer_release`, so that release refuses the file and changes nothing.
Backups lack the field, because they are restored only into a new database.

**Test.** `TestExportMarksDeletedLegacyRecordForEarlierReleases` fails without the fix.

**Cost.** Such an export needs version 0.4's `import`, even for a new database.
