# A full head plans no flush

**Found by** `TestCopies`, in one new seed (2015). Two of three series of replays showed it again.

**Symptom.** A standby's head refused every copy, and the promotion failed after five timeouts, without a fault.

**Cause.** A flush took small runs only above twice `FlushSize`. That seed has a `FlushSize` of 24 KiB and a `MaxHeadSize` of 32 KiB, so the head was full before that.
The default `MaxHeadSize` is 1 MiB, and no public option changes either.

**Fix.** A flush also takes small runs until the head is within `MaxHeadSize`. With the defaults, it selects the same entries as before.

**Test.** `TestFullHeadPlansFlushThatEndsItsRefusal`.
