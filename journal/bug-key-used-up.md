# A refusal by the library used up an idempotency key

**Found by** independent model-run tests of recorded histories and of store-only commits.

**Symptom.** With `WithFinalFailure`, a call that got `table.ErrIndexNotReady` or `ErrTooLarge` used up its key, and its repetition got `ErrEarlierCallFailed`.
After any final failure, a call with another digest got `ErrIdempotencyKeyReused`, which says that a request has committed.

**Cause.** Every error that ended a run on consistent reads counted as the application's failure, whoever had made it. `findReplay` compared digests before it checked for a refusal.

**Fix.** `usesUpKey` excludes the library's error classes and those of a context. It tests the class and not the origin, because a closure passes on the errors of its reads.
`ErrNotFound` counts as the application's decision. An excluded error still stores the refusal that stops earlier calls. `findReplay` checks for a refusal first.

**Test.** `TestOnlyConditionOrApplicationErrorUsesUpKey`.

**Cost.** None.
