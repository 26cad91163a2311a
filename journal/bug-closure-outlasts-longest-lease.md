# A closure above 16 s can starve

It is the remainder of [the slow closure](bug-slow-closure.md), which an independent model-run test of store-only commits found.

**How it shows.** A closure of 25 s reads a key that gets one add per second. It runs until its deadline, and gets `ErrRetryable`. Nothing is applied.

**Cause.** A lease lasts at most 16 s, or the intent expiry if that is higher. The adder then aborts the attempt.

**Why it is open.** No other writer can tell a slow closure from a stuck one, so any limit is also the time for which a stuck closure blocks its keys. A higher one only moves the bug.

**Failed attempt.** A lease of twice the closure's last duration, without the limit. Closures of 25 s and 45 s then committed. But the adder waited for 28 s beside the first, and failed after 30 s beside the second.
A process that is paused for minutes in a closure, and then dies in its next run, would also block its keys for minutes. That moves the failure from one slow call to all writers of its keys, so it was discarded.

**No lease fixes it for every duration.** The closure commits only if nobody writes its keys for a whole run. If a run is longer than the writers' timeout, either it or they must fail.
Renewals during the closure could serve runs of up to about 27 s under the default timeout, and a dead process would still block for only 16 s. Writers with shorter timeouts would then fail for longer, so that was not built.

**Test.** `TestClosureAboveLongestLeaseCommitsBesideWriter` is an expected failure.

## How it ended

Not fixed. It is a [documented limit](../docs/limits.md#refusals-by-design), and its tests now require the refusal.

**Status.** Open. `TestClosureAboveLongestLeaseCommitsBesideWriter` is an expected failure again, after a time in which it required the timeout.
