# An import without `Overwrite` replaced a confirmed commit

**Found by** an independent model-run test of package table, on real processes.

**Symptom.** `import-parent` was paused and repeated. The tenant changed a record, and the resumed import replaced it with the file's value.

**Cause.** The check compared the file with a snapshot, and the transactions then overwrote any value that differed. No repetition is needed for that.

**Fix.** Each change carries the timestamp of the version that it was compared with, and its transaction requires that version or the new value.
Otherwise the call returns `ErrParentChanged`, and is undone. That also holds for `Overwrite` and for a restore. The idempotency record of a commit is never replaced.
This comparison alone is not enough: a key that the repetition wrote and the tenant deleted is absent again. The [claim](bug-paused-import-deletes-tenant.md) covers that.

`import-parent` used to add "nothing was changed" to every `ErrKeyExists`. Only the check says so now.

**Tests.** `TestResumedParentOperationKeepsLaterCommits`, `TestParentOperationAndItsUndoKeepConcurrentCommits`.

**Cost.** An import or restore beside a writer of the same records fails, where it used to overwrite that writer.
