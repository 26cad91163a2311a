# Reads are refused while all peer traffic is cut

**Partly fixed.** [Earlier work](peer-cut.md) kept the commits running, at the expense of reads. Nothing has run at full load again.

**Found by** the model-run benchmarks at full load.

**Symptom.** In a cut of 20 s with a healthy store, 91% of the polls got `ErrRetryable`.

**Cause.** A read without an owner downloads the whole head. A budget of 64 MiB per second for the fleet keeps those downloads from overloading the store,
which would stop the commits too. Each read also reserved the size of a head, even if it then shared a GET.

**Fix.** Of the concurrent reads of one head, only one reserves its size. All are still refused while the downloads exceed the budget.

| Refused of 3,000 reads of one compressible head, one run each | Before | After |
| --- | --- | --- |
| At once, in a fleet of 4 | 2,829 | 0 |
| In 9 s, with the budget of a member in a fleet of 600 | 2,623 | 32 |

**Cost.** A second GET of a head can be in flight without a reservation. Its bytes count once they arrive.

**Open.** Reads are refused when the heads' real downloads exceed the budget. That needs a cheaper way to read through the store, such as the mailboxes that commits use, which was not attempted.

**Tests.** `TestBurstOfReadsSharesOneReservationDuringPeerCut` has the burst that was an expected failure. `TestReadsAreAnsweredDuringPeerCut` is one with two heads of 900 kB: about 230 of its 400 reads are refused.

**Reads through mailboxes, by estimate.** At full load, a member reads each head about three times per second. One call per member, head and second would double the 23,000 calls of the commits, and give each owner 2,000 reads per second with their nodes.
The owners have no CPU time for that, so it would only help a small fleet. It is not built.
