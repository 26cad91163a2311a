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

## Failed attempt: reads wait for the budget

A refused read is repeated as a new one, which only a later GET can answer. A read that waits instead shares the next GET of its head with all that have arrived meanwhile, at the same bytes of heads.
Commit `96b848a1` has the second variant.

- **A:** in a fleet of up to 64, a read waits up to 1 s, unless its instance is overloaded.
- **B:** it also needs a calm store, and a budget that covers the downloads so far within that second.

```sh
go test ./internal/lab/bench -run 'TestVirtual$' -v -args -workload=fleet -peers -api=table -tick=2ms -profile=standard,object-limits \
  -scale=0.05 -instances=30 -records=1000000 -storage-nodes=4 -cores=0.8 -warm-up=5s -phase=3s -phase=12s,peer-cut -phase=6s
```

Each figure is the percentage answered in one run.

| Fleet | Code | Polls | Lookups | Publishes |
| --- | --- | --- | --- | --- |
| That command | Unchanged | 57, 60 | 44, 49 | 99.3, 100 |
| | A, without its exception for an overload | 96 | 79 | 99.9 |
| | B | 87 | 65 | 100 |
| 60 instances, with twice the load and 7 storage nodes | Unchanged | 26, 26, 26 | 21, 21, 21 | 99.7, 99.0, 99.9 |
| | A | 67 | 40 | 99.4 |
| | B | 44 | 31 | 99.2 |
| That command with `-storage-base-load=55e6`; seeds 1, 2 and 3 | Unchanged | 64, 62, 60 | 47, 51, 48 | 88, 92, 97 |
| | A | 94, 87 | 83, 70 | **49, 81** |
| | B | 71, 66, 71 | 59, 55, 57 | **68**, 89, 97 |

With either, the expected failure passes. Neither is kept, because the reads take a saturated store from the commits. The reads that share a GET then load their nodes at once, and the budget counts those only afterwards:
with 60 instances, A loaded 8,000 nodes per second instead of 2,000 to 3,000, and the store refused 4,200 requests instead of 500. The next step is to reserve the budget for each node too.

No wait can help the full load, where 4% of the polls are answered. One download of each of 40 heads of 84 KB by 600 members is 2 GB, which takes the budget 30 s.
