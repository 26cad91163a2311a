# A short index scan of large records needed write access

**Found by** a model's reading of the code, and reproduced by a test that version 0.5 passes.

**Symptom.** With credentials that cannot write, `ScanRecords` of 40 records of 512 KiB in an index got `objectstore.ErrRejected`.

**Cause.** A regression from [the bound on a scan's memory](bug-scan-memory-follows-record-size.md). Above 16 MiB, a scan of up to 256 records opened a snapshot, which advances the clocks of heads.

**Fix.** It repeats its read transaction without the external values, and then loads those in chunks.

**Rejected.** Never loading them in the transaction. A short scan of values of 5 KiB would take five rounds instead of one, and a concurrent erasure would fail it.

**Cost.** None measured: 256 records of 1 MiB take 32 MiB and 1.15 s in virtual time, as before. A scan of over 256 large records takes one more read transaction.

**Tests.** `TestShortIndexScanOfLargeRecordsNeedsNoWriteAccess` fails without the fix. `TestIndexScanOfLargeRecordsContinuesAfterShortRange` covers the longer scan.
