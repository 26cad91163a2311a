# A split during a burst of large transactions delays the other tenants

**Found by** CI. `TestOneOrgRaisesP99OfItsNeighborsByHalfAtMost/large_transactions` failed in every run after a change that made its set-up 100 ms shorter, by [registering two tables in one commit](bug-first-writes-queue.md).

**Symptom.** One org commits twelve transactions of 400 KB at once. Whether the other orgs' p99 stays within 150 ms, which is 1.5 times their baseline, depends on when that burst starts.
The figures are in virtual time, with ten runs for each length of the load before the burst. The test uses 2,000 ms.

| Warm-up, ms | p99, ms |
| --- | --- |
| 1,000 | 151 to 172 |
| 1,200 and 1,500 | 142 to 144 |
| 1,700 | 143 to 163 |
| 1,800 | 149 to 159 |
| 1,850 | 158 to 169 |
| 1,900 | 150 to 164 |
| 1,950 | 163 to 174 |
| 2,000 | 140 |
| 2,100, 2,500 and 3,000 | 143 to 144 |

With the shorter set-up, a pause of 0 to 75 ms before the burst gave 164 to 174 ms in ten runs. One of 100 to 1,500 ms gave 138 to 140 ms in 17 runs, and 151 ms in one.

**Cause.** The PUTs of one failing and one passing run were compared. In the first, the head split 0.85 s after the start of the burst, with 1.2 MB in its buffers. The second had no split.
A split is confirmed if [the tenant has written in the confirming window](tenant-isolation.md#a-burst-of-large-transactions), so the position of the layout windows probably decides. That step was not traced.

| Option | Verdict |
| --- | --- |
| Confirm the split later | Not built. It would move the failing start times to longer bursts, and delay the isolation of a steady bulk writer |
| Register a first run's tables one after another again | Done. It restores the test's former timing and fixes nothing here. It reopens the timeout of a transaction with 200 new tables |

**Test.** `TestLargeTransactionsRaiseP99OfNeighborsByHalfAtMostAtAnyStartTime` is expected to fail. It starts the burst after 1,850 and 1,950 ms, and both exceeded the limit in all of 180 runs.
It omits 1,000 ms, where 16 of 240 runs ended with an error. The one that was examined had refused three of the large transactions as `busy_tenant`, which the test does not retry.
The passing test is within 50 ms of a failing start time, so any change that shortens a first commit can fail it.
