# An import outlived the erasure of its tenant

**Found by** an independent model-run test of the fixes for stalled removals.

**How it showed.** `import-parent` was cut off during its check. `erase-parent` of the still empty tenant succeeded. The import resumed, and wrote the tenant.

**Cause.** Only `DeleteParent` revoked the claim of a tenant without records. `EraseParent` relied on its history floor, and a purge that removes nothing raises none.

**Fix.** Both use `deleteRange`, which revokes the claim.

**Test.** `TestErasureOfEmptyParentSupersedesImportDuringItsCheck` failed before the fix.

**Cost.** One more commit for a tenant without records. Its tombstone stays, and has the tenant's ID, as the bound of an erased range does.
Purging up to that commit was rejected, because a stalled call would then destroy later history.
