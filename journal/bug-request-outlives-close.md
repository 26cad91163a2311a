# A store request could start after `Close` had returned

**Found by** repeated model-run executions of the test suite on a loaded machine. `TestValuesCrossSlowLinkOnce` failed in 1 of 20 suites, because a goroutine was still in `PutObject` after its instance had closed.

**Cause.** `Close` cancels the instance's goroutines and waits for them. One of those could still start another, for a request that it was about to send. `StartGoroutine` did not track a goroutine that began after the cancellation.

**Fix.** `Close` waits for those too. Making the test's store return at once on a cancelled context would only have hidden the fault.

**Test.** `TestCloseWaitsForGoroutinesStartedAfterCancellation` failed in every run before the fix.

**Cost.** `Close` also waits until those cancelled calls have returned.
