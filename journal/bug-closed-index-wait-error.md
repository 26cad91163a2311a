# Close ended the first wait of an index with the wrong error

**Found by** an independent model-run test of the table API.

**How it showed.** `Close` during the first `WaitForChange` of an index gave "safe to retry: context canceled" instead of `ErrClosed`.

**Cause.** The wait makes the index versioned in a goroutine of the instance, outside any operation, so nothing translated its cancellation.

**Fix.** A failure of that goroutine during `Close` is `ErrClosed`. It has no cost.

**Test.** `TestCloseDuringVersioningEndsIndexWaitWithErrClosed` failed before the fix.
