# A removal deleted twice

**Found by** an independent model-run test of stalled removals, on real processes.

**How it showed.** The reply to the deletion of `erase`, `delete-parent` or `erase-parent` was lost, and the process stalled for 31 s. A client saw
the key absent and wrote it again. The command then deleted that value too, and reported success.

**Cause.** At the timeout of a step, `RunStep` turned an unknown outcome into `ErrRetryable` and ran the step again. It never resolved the token.
After five failures it even reported "not applied" for a deletion that had committed.

**Fix.** A step with an unknown outcome resolves its token first. `RunCommitStep`, which every transaction of a removal uses, returns the resolved commit
and does not run again. If the outcome stays unknown, the call returns `ErrUnknownOutcome`.

The token alone is not enough: a repetition of `EraseRange` destroys the commit record. The attempt can then no longer commit, so the step runs again,
and the rule of [stalled removals](bug-stalled-removal.md) keeps it from deleting anything.

**Other places that hide an unknown outcome.** Each batch of `ledger import` reads and writes a progress record, so its repetition writes nothing.
The registration of a table inside an application's transaction may report `ErrRetryable`, because the application's own writes were not sent.

**Tests.** `TestStepWithUnknownOutcomeCommitsOnce` and `TestRemovalReportsUnresolvedOutcome` failed before the fix.

**Cost.** One GET, and at most one PUT, after an unknown outcome.
