# A closure above 16 s can starve

**Open.** It is the remainder of [the slow closure](bug-slow-closure.md), which an independent model-run test of store-only commits found.

**How it shows.** A closure of 25 s reads a key that gets one add per second. It runs until its deadline, and gets `ErrRetryable`. Nothing is applied.

**Cause.** A lease lasts at most 16 s, or the intent expiry if that is higher. The adder then aborts the attempt.

**Why it is open.** No other writer can tell a slow closure from a stuck one, so any limit is also the time for which a stuck closure blocks its keys. A higher one only moves the bug.

**Test.** `TestClosureAboveLongestLeaseCommitsBesideWriter` is an expected failure.
