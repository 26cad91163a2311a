# RunWithLease took a lease before its ExpiresAt

**Found by** a model-run test on real processes.

**Symptom.** The second holder ran up to 0.7 s before the first one's `ExpiresAt`, and an hour before it if the store's clock was an hour ahead.

**Cause.** The holder got the stored deadline, an upper bound by the later clock. A waiter also accepts `Duration` on its monotonic clock, which is earlier.

**Fix.** A renewal also stores `min_expires_at`: the earlier of the wall clock and the instance's time, plus `Duration`. That is `ExpiresAt`. Contenders still wait for the upper bound, as version 0.5 does.

**Rejected.**
- Dropping the monotonic rule. One clock that is ahead would keep a dead holder's lease for its offset.
- The confirmed time as the lower bound. On S3 it is up to a second behind, so a lease of 1 s could arrive expired.

**Test.** `TestNoHolderPrecedesExpiresAt`.

**Cost.** About 45 bytes per renewal. `AcquireLease` can still get `ErrLeaseHeld` after `ExpiresAt`. While an instance cannot tell which clock is wrong, `ExpiresAt` can be early by the offset.
