# fleetapi answered the repetition of a committed publish with "not applied"

**Found by** an independent model-run retest of the tables.

**Symptom.** An instance started on a read-only database without the slug fence. The repetition of a committed publish got 503 "the request was not applied" until the database was writable.

**Cause.** `commitSlugClaim` returned `ErrRetryable` when it could not build the fence, before the transaction that looks for the idempotency record.

**Fix.** It runs the transaction with a closure that returns `ErrRetryable`. That replays a committed request, and leaves the key of a new one usable.

**Test.** `TestUnfencedInstanceReplaysCommittedPublish` failed before.

**Cost.** If the store is unavailable, such a request can take two timeouts instead of one.
