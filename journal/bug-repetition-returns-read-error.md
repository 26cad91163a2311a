# The repetition of a committed call got the error of its own read

**Found by** an independent model-run test of the clients.

**Symptom.** A call read a log with `Query.After` and committed. After those events had expired, each repetition got `ErrHistoryUnavailable` and not the replay.

**Cause.** A call read its idempotency record only after an error of the closure or a failed condition. A failed read ended it earlier.
So did the limits on reads, and a read-only database.

**Fix.** `RunIdempotently` reads the record after every other lasting error, and after `ErrReadOnly`. A commit is replayed, and a used-up key or another digest
gives its usual error. If that read fails, its error is returned, because the first one would suggest that no call has committed. The key stays usable.

**Rejected.** A check in `runClosure`, which would miss the errors of the commit. A check after every `ErrRetryable`, which would add reads to an overload.

**Wrong guess.** A write that lacks an index was expected to have the same fault. It did not.

**Test.** `TestRepetitionReplaysDespiteErrorOfItsRun` fails without the fix for a corrupt value, the read limit and a read-only database.

**Cost.** One more read for a call with an idempotency key that ends with such an error.
