# Commits were refused for a combiner that was not late

**Found by** an independent model-run check of the test suite. `TestAddsDoNotQueueBehindWritesInAnotherPartition` failed in 1 of 6 suites and in 0 of 401 runs alone, and discarded the error.

**How it showed.** With the error logged and the load cut short after its first seconds, 5 of 916 runs failed: "the commit needs about 7.2s, and 5s remain until the deadline". Other commits took 0.35 s at that time.

**Cause.** A sender estimates a combiner's delay by the age of its own postings, and from 500 ms refuses a transaction that lacks three times that per step. The age included two waits that are not for a combiner:

- A conditional Commit is posted before its Prewrite, which may lose races on another head for a second.
- Short-lived instances do not become combiners. Their postings stay in the outbox while they race for the head themselves, and they keep racing with a new combiner for 500 ms.

**Fix.** `Posting.getDelayLocked` counts a conditional Commit from the result of its Prewrite, and any posting from 500 ms after the lease was last free. A combiner that resigns while postings wait resets nothing.

**Tests.** `TestSlowPrewriteDoesNotCountAsLateCombiner` and `TestAbsentCombinerDoesNotCountAsLate` failed 6 of 6 runs without the fix.

**Cost.** Senders notice up to 500 ms later that a group's first combiner is overloaded.

**Wrong guesses and failed attempts.** The real CPU clock in virtual time, and a lock queue on the added key, played no part. Excluding only the time in which the sender itself had declined the role
left a late estimate in 46 of 600 runs, and one failure: a long-lived sender also waits for a combiner that others race with.
