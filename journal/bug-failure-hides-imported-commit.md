# The record of a failed call hid an imported commit

**Found by** an independent model-run test of the fix that made failures final by default.

**Symptom.** A repetition failed at the destination of a tenant move, before the import. The import brought the call's writes and dropped its record, so later repetitions got
`ErrEarlierCallFailed`. `import --overwrite` could also replace the record of a commit with that of a failure.

**Cause.** Imports treated a final refusal as a commit. Commit cb67a10 made such refusals the default, and gave the two tests of this rule `WithReusableKey`.

**Fix.** Both imports rank a commit above a final refusal, and that above any other refusal.

**Tests.** `TestImportedIdempotencyRecordReplacesRefusal` has both kinds of refusal and both directions. It and `TestCommitOutranksFinalFailureInImportOfParent` failed before the fix.

**Cost.** An import with `Overwrite` reads the keys of its final refusals.

A second independent model-run test found that the expiry of the failure's record, in an increment, still deleted the record of the commit. An import into an existing
database then ignored the expiry of a record, and the removal of a final failure. `TestImportedExpiryOfFailureKeepsRecordOfCommit` failed before.

That listed cases, and a third independent model-run test found two more: a trimmed refusal, and an expiry that a second increment had trimmed. Erasures had the same effect.
An import now ignores every deletion of an idempotency record, as a tenant import does. `TestImportedRemovalKeepsRecordOfCommit` failed before.
Passing on only erasures was rejected: a joined floor does not tell them from trims, and the erased record may be of a failure.
The cost is that a record which the destination already has must be erased there too. An import never removed it from the history.
