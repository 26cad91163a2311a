# An applied commit was called "not applied, safe to retry"

**Found by** independent model-run tests of the command line and of recorded histories.

**Symptom.**
- An `UnknownOutcomeError` printed "not applied, safe to retry", and matched `ErrRetryable`. A loop that tested for that first would commit twice.
- `ResolveToken` returned a bare `ErrRetryable` for an ended context or a refused admission, and `ledger resolve` printed it when the store was unreachable.
- `ledger add` on a full output device committed, and printed only the error of the device. On a closed pipe it printed nothing.

**Cause.** `ErrRetryable` described one request or the opening of the database, but was passed on where the reader takes it for the commit's outcome.

**Fix.** Both types of `UnknownOutcomeError` hide the class and the text of `ErrRetryable`, and still match the rest of their cause. Every error of `ResolveToken` is an
`UnknownOutcomeError`, unless the token is invalid or its record is gone. A command whose output fails prints its result on standard error.

**Tests.** `TestUnknownOutcomeHidesRetryableCause`, `TestFailedResolutionKeepsOutcomeUnknown`, `TestResolveThatCannotOpenDatabaseReportsUnknownOutcome` and `TestFailedOutputReportsCommit`.

**Cost.** None. The exit status after a failed output stays 1, because the caller lacks the result.
