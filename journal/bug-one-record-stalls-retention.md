# One record stopped all expiry

**Found by** an independent model-run test of the known issues, on real processes.

**How it showed.** One large value was damaged, or an index function had changed its result for one record. None of 200 intact values expired.

**Cause.** A batch loaded its values and checked its manifests, and was divided only after `ErrTooLarge`. Its error cancelled the other heads, ended the pass
before the trim, and ended `ApplyRetention` before the later policies and the due sweeps of erasures.

**Fix.** Raw keys, events and counters expire without a read of their values.
In a table, a batch is halved until it has isolated the record. The pass goes on with the other keys, heads, the trim and the other policies, and reports
the first error at its end. The sweeps run first.

Only errors of a single record divide a batch. With an error of the whole table, that would cost two transactions per record in every pass.

**What remains.** Such a record of a table does not expire until it is repaired, as no other write of it succeeds either.
I expected `EraseKey` of a damaged value to succeed once it skips the value too. It deletes the key and then returns `ErrCorrupt`, because a sweep keeps corrupt objects.

**Tests.** `TestDamagedValueExpires`, `TestFailingPolicySkipsNoScheduledSweep` and `TestRecordThatCannotExpireStopsNoOtherRemoval` failed before the fix.

**Cost.** Up to 20 more transactions per pass for each such record.
