# A list decided which failures use up an idempotency key

**Found by** two model-run tests on real processes.

**Symptom.** A fenced leader's `ErrLeaseLost` used up the key of its successor's work. A merge whose function wrapped `ErrTooLarge` returned `ErrConditionFailed`, and left its key usable.

**Cause.** `usesUpKey` listed the errors that leave a key usable. The list lacked seven classes, and also matched what a merge function had wrapped.

**Fix.** Every class of Ledger's errors has one type, except the three answers about data. An error that wraps that type, or an error of the store or a context, leaves the key usable.
A failed merge is final whatever it wraps, except `ErrRetryable`, which tells the caller to repeat.

**Tests.** `TestOnlyAnswersAndOwnErrorsUseUpKey`, `TestFencedLeaderLeavesKeyToSuccessor` and `TestFailedMergeUsesUpKeyUnlessRetryable`.

**Cost.** None in requests.
