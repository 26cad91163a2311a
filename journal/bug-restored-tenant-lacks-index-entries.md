# In a restored database, a tenant restore wrote a record without its index entries

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A record of the first release was changed, and another record of its table was erased. Two more backups and a database restore followed.
`restore-parent` to before the change succeeded, but lookups in a sparse or multivalued index did not find the record.

**Cause.** The record has no manifest, so its values come from a scan of the index at the earlier time, which accepts erasures. The database restore had
dropped the ended entries of all records under the erasure's floor. `findUnlistedValues` expected such a loss only in a unique index.

**Fix.** This release's increments keep those entries, so the original case now restores exactly. The increments of fa7faaa do not, and the restore then gives the floor a full
fingerprint. `table/parent_unlisted.go` now refuses under such a floor in a non-unique index too. With the option `Tables`, the restore computes the values and succeeds.

**Rejected.** Refusing under every erasure's floor, as in a unique index. Any erasure would then block these restores in a database that has lost nothing.
The price: fa7faaa's own database restore leaves a partial fingerprint, so its result cannot be recognized. CHANGELOG.md says to restore such a database again.

**Test.** `TestTenantRestoreInRestoredDatabaseOmitsNoIndexEntry` fails without the fix.

**Cost.** An erasure of very many distinct values, or a joined floor, also has a full fingerprint. It causes the refusal for records of the first release although their entries exist.
