# After a tenant restore, two records held one unique value

**Found by** an independent model-run test of package table, on a database of version 0.1.

**Symptom.** Tenant acme had a slug and was deleted. Another tenant took the slug and was erased. The restore of acme wrote its record without an index entry, so a third tenant's claim committed.

**Cause.** A record of version 0.1 has no manifest, so its values came from a scan of the index at the earlier time. That scan accepted erasures. But the key of a
unique entry is only the value, so an erasure also removes the versions of its earlier holders. An export with `AsOf` had the same fault.

**Fix.** `table/parent_unlisted.go` returns `ErrHistoryUnavailable` if the entry is missing. In a sparse or multivalued unique index a missing entry cannot be seen, so it refuses
if the index has an erasure after the snapshot and the tenant's table has changed since. With the option `Tables` a restore computes the values, and no longer scans the index.
An import refuses a record that lacks a required value, because fa7faaa has written such exports with a valid checksum.

**Tests.** `TestRecordWithoutManifestIsRefusedAfterErasureOfLaterHolder`, `TestExportWithoutIndexValueIsRefused`.

**Cost.** With a sparse or multivalued unique index, an unrelated erasure also causes the refusal. For those two kinds, an incomplete export of fa7faaa cannot be recognized.
