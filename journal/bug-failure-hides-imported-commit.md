# The record of a failed call hid an imported commit

**Found by** an independent model-run test of the fix that made failures final by default.

**Symptom.** A repetition failed at the destination of a tenant move, before the import. The import brought the call's writes and dropped its record, so later repetitions got
`ErrEarlierCallFailed`. `import --overwrite` could also replace the record of a commit with that of a failure.

**Cause.** Imports treated a final refusal as a commit. Commit cb67a10 made such refusals the default, and gave the two tests of this rule `WithReusableKey`.

**Fix.** Both imports rank a commit above a final refusal, and that above any other refusal.

**Tests.** `TestImportedIdempotencyRecordReplacesRefusal` has both kinds of refusal and both directions. It and `TestCommitOutranksFinalFailureInImportOfParent` failed before the fix.

**Cost.** An import with `Overwrite` reads the keys of its final refusals.

A second independent model-run test found that the expiry of the failure's record, in an increment, still deleted the record of the commit. An import into an existing
database now ignores the expiry of a record, and the removal of a final failure. `TestImportedExpiryOfFailureKeepsRecordOfCommit` failed before.
