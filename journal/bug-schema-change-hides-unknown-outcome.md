# A schema change that had committed was called "not applied"

**Found by** a model-run review of [the removal that deleted twice](bug-removal-deletes-twice.md).

**Symptom.** The reply to the first commit of `DropTable`, `DropIndex` or `BuildIndex` was lost, and the context ended. The call returned "not applied, safe to retry", although the drop or build had begun.

**Cause.** `updateCatalog` turned every unknown outcome into `ErrRetryable`, before `RunStep` could resolve its token.

**Fix.** It returns the unknown outcome. The step resolves it, or the call returns `ErrUnknownOutcome`.

**Rejected.** Changing the steps inside another operation too: the registration of a table, the build of an empty table's index, and versioning. The application's own writes
have not been sent then, and the token would resolve to a commit that it would take for its own.

**A second fix.** A drop, build or erasure that timed out between two steps was still called "not applied", although its earlier steps stay applied. Its message now says "possibly applied in part, safe to retry".
It remains an `ErrRetryable`: a repetition is right, and `ErrUnknownOutcome` would promise a token and all or nothing. `TestInterruptedSchemaChangeIsNotCalledUnapplied` failed before.
A model-run reading found the same in `DeleteParent`, which now gets that message too (`TestInterruptedRemovalOfParentIsNotCalledUnapplied`).

**Tests.** `TestSchemaChangeReportsUnknownOutcome` fails without the fix. `TestUnknownOutcomeOfRegistrationIsRetryable` guards the exception.

**Cost.** One GET, and at most one PUT, after an unknown outcome.
