# A full export without history deleted values of an existing database

**Found by** an independent model-run test of exports, once, and reproduced in a test.

**Symptom.** `ledger import --overwrite` of a full export deleted live keys that had expired at the source. Without `--overwrite` it gave `ErrKeyExists`.

**Cause.** The fix of [hidden expiries](bug-restore-hides-expiry.md) added them to the export as records with `deleted`, and an import applies every such record.
Two older paths had the same effect. An export that an erasure overtook lists the deletions during the export. And an increment that replaced
the key of an expiry or of a deleted legacy value turned it into a deletion.

**Fix.** The rule is now that a full export without history deletes nothing. Its tombstones, and those that derive from them, get `flagDeletesNothing` in the import.
An expiry is written as a `ledger_replaced_keys` line, which version 0.3 ignores in a full export. That release still applies the deletions of an overtaken export.

**Rejected.**
- `requires_newer_release` on the expiry: after a rollback, most exports with an expiring log could not be imported.
- Ignoring every expiry: a standby that is updated from increments needs them.
- Comparing timestamps with the header: an input can have several exports, and a derived deletion has no timestamp.
- Ignoring the deletions of an export with history: the import writes the earlier values too, so it would revive them.

**A related lead** was that the fallback of `scanValues` does not tell `expiryFilter` of the values before it. That matters only if the check of the head has missed an
expiry, and then the scan without a fallback omits it too. The check did miss an unresolved intent, and an expiry that committed below `AsOf` just after it.
It now raises the clock of the head first, and looks at the intents.

**Tests.** `TestExpiryInFullExportDeletesNothing`, `TestContinuationOfFullExportDeletesOnlyWithHistory`, `TestIncrementThatReplacesDeletedLegacyRecordDeletesNothing`
and `TestExportHasExpiryThatHeadDoesNotShowYet` fail without the fix.

**Regression.** The import counted the expiries as records, so [the other release applied it again](bug-other-release-repeats-import.md).
