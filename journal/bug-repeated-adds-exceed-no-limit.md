# Repeated adds to one key hardly counted toward a transaction's size

**Found by** a model-run review, and reproduced on real processes: a million `AddValue` calls on one key took 769 MiB, and ended after 30 s with an unknown outcome.

**Cause.** Each add is a write that every evaluation repeats, but it counted only with the bytes of its key.

**Fix.** Consecutive adds of one sign without bounds become one write, which overflows exactly if one of them would. The million now commit in 0.2 s and 24 MiB.
Any other write of a key after its second counts 128 bytes more, so that about 130,000 get `ErrTooLarge` at once.

**Rejected.** Combining adds with bounds or with different signs. An intermediate sum can fail where the total does not.

**Test.** `TestRepeatedAddsCommitOrAreRefused`. **Cost.** A transaction with somewhat more such writes may have committed before.
