# A delayed request committed after its client was told that it had failed

**Found by** a model-run review of the promises. The manual described the fault, and recommended an option against it.

**Symptom.** A proxy delays a client's first request. The repetition fails with `ErrKeyExists`, someone deletes the value, and the first request then commits.

**Cause.** By default, a failure stopped only the calls that had begun before it. The library cannot see that a later call carries an earlier request.

**Fix.** A failure uses up the key by default, now that [only a condition or the application's error](bug-key-used-up.md) counts as one. `WithReusableKey` and `--reusable-key`
select the former behaviour. The stored records have not changed.

**Tests.** `TestOnlyConditionOrApplicationErrorUsesUpKey` and `TestFailedCommandUsesUpKeyUnlessThatIsReusable`. `ledger audit` now requires that no call with the key of a failed one commits.

**Cost.** A program that repeats a failed call gets `ErrEarlierCallFailed` instead of the original error, as the tutorial's second run showed. It needs a new key or the option.
