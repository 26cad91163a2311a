# A scan's memory follows the size of its records

**Open.** A model-run test found it on version 0.5: scans of an index, a parent or a group, `VerifyIndexes` and the background expiry took 1 to 2 GiB when 2,000 records of 500 KiB followed 3,000 small ones.

**Cause, from reading.** A page is bounded by a count, which grows while the records are small. The page then loads all its external values at once.

**Not tried yet.** The reference to an external value should let a page end at a bound in bytes before it loads anything. Every batch needs the same rule.

**Test.** `TestIndexScanOfLargeRecordsAfterSmallOnesHasBoundedPages` is an expected failure.
