# A wrong verdict for the earlier clock expired values early

**Found by** an independent model-run test of known and suspected bugs, on real processes.

**Symptom.** The store's clock was 10 minutes slow, and all instance clocks were right. One instance read `AsOf(GetTimestamp())`, another
committed, and the store's clock was corrected. A `MaxAge` of 5 minutes deleted the value 1 to 2 s after its commit.

**Cause.** An undecided instance takes timestamps from the earlier of its two clocks, and stores a report that delays retention. A decided
one stored none. The undecided reader advanced a head with the slow time, the writer took that for a running writer, and decided for the store.

**First guess.** Make the reader store a report too. That closes one of three ways. Every third source can select a clock that is behind:

| Third source | Is wrong if |
| --- | --- |
| A head that advances with the earlier clock | Its writer is undecided, or wrong too |
| Two machines with one offset | Both are slow, as behind one wrong time server |
| The clock that has not stepped | Both were slow, and the step was the correction of one |

**Fix.** No verdict permits early expiry any more. An instance that commits with the earlier of two disagreeing clocks first stores a
report, decided or not. Decided instances use a new object, `DB/clock-lags`: in `DB/clock-reports`, version 0.3 would count such a
report as a vote for the wall clock, and could follow a clock that is years ahead.

**Test.** `TestWrongVerdictForEarlierClockExpiresNothingEarly`. All three rows failed before the fix.

**Cost.** One GET per retention pass. While its clocks disagree, an instance sends a GET and at most one PUT per 5 minutes. If the verdict was
right, the commits of that period expire later than necessary, by the offset.

**Limits.** If the instance's clock and the store's are slow by the same amount, nothing shows it. Each object keeps the last 1,024 periods
of disagreement. The writer and the instance that applies retention both need version 0.4.

**Equally slow clocks.** A member now uses [the fleet's time](fleet-time.md) (`TestMemberAsSlowAsStoreClockExpiresNothingEarly`). A store-only instance sees exactly what it would have seen at that earlier time, so the guarantees state the assumption.
