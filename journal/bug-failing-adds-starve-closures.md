# Closures timed out beside adds that fail

**Found by** an independent model-run test of the [prediction of queued adds](bug-hot-record-collapses.md), before any release had that.

**How it showed.** In peer mode, 48 clients rewrote a counter. 24 others added to it in transactions of which 80% failed with `ErrKeyExists`. Up to 53% of the closures reached their timeout of 10 s. No result was wrong.

**Cause.** The owner predicted sums with adds that the head then rejected. Each closure ran again with another wrong sum.

**Failed attempts.** Predicting nothing for 2 s after any failed add ended the timeouts. With 5% of failing adds, however, it left 754 commits in 35 s.
Predicting nothing while a quarter of the recent adds had failed (15428394) left 9,165, and passed the finder's script. A second independent test then had 192 adders of which 8% failed,
and half of the closures timed out: a sum needs every queued add to succeed, so no fixed rate is right.

**Fix.** The prediction is undone. A closure waits for the stored value, as in version 0.3.

**Cost.** The [collapse beside adds](bug-hot-record-collapses.md) returned, until adds were batched.

**Test.** `TestClosuresCommitBesideFailingAdds` had 96 timeouts with the prediction.
