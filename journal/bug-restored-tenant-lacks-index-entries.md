# In a restored database, a tenant restore wrote a record without its index entries

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A record of version 0.1 was changed, and another record of its table was erased. Two more backups and a database restore followed.
`restore-parent` to before the change succeeded, but lookups in a sparse or multivalued index did not find the record.

**Cause.** The record has no manifest, so its values come from a scan of the index at the earlier time, which accepts erasures. The database restore had
dropped the ended entries of all records under the erasure's floor. `findUnlistedValues` expected such a loss only in a unique index.

**Fix.** Version 0.4's increments keep those entries. The increments of fa7faaa do not, and the restore then gives the floor a full
fingerprint. `table/parent_unlisted.go` now refuses under such a floor in a non-unique index too. With the option `Tables`, the restore computes the values and succeeds.

**Second fix.** fa7faaa's own database restore drops the entries and leaves a partial fingerprint, so the first fix still wrote the record without them.
Every release with increments stores the origin of a restored database. A tenant restore or export of a time before that origin now refuses under every erasure's floor.

**Rejected.**
- Refusing under every erasure's floor in all databases, as in a unique index. Any erasure would then block these restores in a database that was never restored.
- Marking the databases that version 0.4 restores as complete. Their source may have been restored by fa7faaa, and a backup does not say so.

**Test.** `TestTenantRestoreInRestoredDatabaseOmitsNoIndexEntry` fails without either fix. It expected an exact restore without `Tables` after version 0.4's increments, and now expects the refusal.

**Cost.** An erasure of very many distinct values, or a joined floor, also has a full fingerprint. It causes the refusal for records of version 0.1 although their entries exist.
So does any later erasure in the index, for a time before a database restore. The command line has no option `Tables`, so that tenant must then be restored from Go.

**Third fix.** An independent model-run test had ab1da0b export a database that fa7faaa had restored. That export has no database ID, so its copy had no origin, and the restore again omitted the entries.
An import now stores the timestamp of such an export with the copy's own ID, which admits no foreign feed cursor in any release. That alone would not help copies that an earlier release
has imported, so a database without an origin uses the time of its load. The erasure's check for a backup beside a running erasure had the same gap, and uses the same function.
Both new cases at the end of the test failed before. These checks cost one LIST more in a database without an origin, and one GET per load.
An earlier release's copy stays unprotected for the times by which the importer's clock was behind the export's timestamp.
