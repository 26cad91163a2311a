# A tenant's deletion forgot its calls

**Found by** an independent model-run test of tenant operations, with fleetapi.

**How it showed.** A delayed repetition of a confirmed publish arrived after `delete-parent`. It committed again, so the deleted org held its slug.

**Cause.** `DeleteParent` deleted the parent's whole range, which contains its idempotency records. A range deletion spares only the records among raw keys.

**Fix.** `DeleteParent` deletes the two ranges around the records, in batches and with filters. `EraseParent` still destroys them, as documented.
`DropTable` never covered them. `RestoreParent` still writes back the records that an earlier release has deleted.

**Test.** `TestDeletedParentReplaysItsCalls` failed on both paths before the fix.

**Cost.** The records, with their results, stay until they expire or are erased. A deletion takes two of a head's 256 pending range deletions.
