# A standby reports its promotion, and refuses every call

**Found by** `TestCopies`, in 1 of 200 new seeds (1042). Ten replays passed, so the cause is from the error and from reading.

**Symptom.** The status said that the standby was promoted. Each new instance got `ErrClosed` for reads, with the advice to open the database again, until the promotion was repeated.

**Cause.** A promotion stores the checkpoint and then the marker. The status and the reads used the first, and opening used the second. The promoter had ended between the two PUTs.

**Fix.** An instance that opens a standby reads the checkpoint. If that is promoted, it stores the marker and is an ordinary instance.

**Cost.** Opening a standby takes one more GET.

**Test.** `TestStandbyThatReportsItsPromotionOpensAsOrdinaryDatabase`.
