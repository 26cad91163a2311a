# Each of an instance's first inserts read its own sample

**Found by** an independent model-run test of the table API. 200 concurrent inserts of 10 bytes took up to 1,984 MiB beside 32 records of 256 KiB.

**Cause.** Until one sample had succeeded, every transaction in `checkIndexFunction` loaded up to 48 records.

**Fix.** Concurrent transactions share one sample. Each still confirms a difference with its own reads.

**Cost.** The first inserts wait for the sample of one of them, which covers only that one's parent. One sample still holds up to 48 values.

**Test.** `TestConcurrentFirstInsertsShareSample`.
