# Short leases are lost during the first splits of a new database

**Open.** No fix has been tried. It remained after [the fix for refused renewals](bug-refused-renewals-lose-leases.md), whose measurements found it.

**Symptom.** Two store-only instances hold 960 leases of 1 s in a new database, which is about 3,000 renewals per second. `RunWithLease` ends some with `ErrLeaseLost`, without a fault.
In virtual time, with requests of 20 to 80 ms, 20 runs lost 34 to 346 leases. Leases of 1.5 s lost 0 to 10. No lease has two holders.

**Cause.** A renewal that takes over two thirds of the duration loses the lease, and some take 0.7 to 1.3 s while the first partitions split. What they wait for was not traced.
In two runs of 15 s whose holders acquired a lost lease again, all 118 and 209 losses were between the second 2 and the second 5.

**Test.** `TestShortLeasesOutlastFirstSplits` is an expected failure.
