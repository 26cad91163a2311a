# Closures timed out beside adds that fail

**Found by** an independent model-run test of the [prediction of queued adds](bug-hot-record-collapses.md), before any release had that.

**How it showed.** In peer mode, 48 clients rewrote a counter. 24 others added to it in transactions of which 80% failed with `ErrKeyExists`. Up to 53% of the closures reached their timeout of 10 s. No result was wrong.

**Cause.** The owner predicted sums with adds that the head then rejected. Each closure ran again with another wrong sum.

**Fix.** The owner predicts no sum while a quarter of the key's recent adds have failed. A closure then waits for the stored value, as in the third release.

**Failed attempt.** Predicting nothing for 2 s after any failed add also ended the timeouts. With 5% of failing adds, however, it left 754 commits in 35 s, against 9,165 with the rate.

**Cost.** Beside that many failing adds, closures commit about 20 times per second, so a higher rate of calls is [still refused](bug-hot-record-collapses.md).

**Test.** `TestClosuresCommitBesideFailingAdds` had 96 timeouts before the fix. The finder's script has none at 5%, 25%, 50% and 80%.
