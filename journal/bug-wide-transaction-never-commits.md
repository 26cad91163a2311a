# A transaction at the documented limits never committed beside another writer

**Found by** a model-run test on real processes.

**Symptom.** A store-only transaction with 32,768 reads and 4,096 writes timed out while another process put an unrelated key twice a second.

**Cause.** Each evaluation of the request searched all reads for every written key: 134 million comparisons. The head had changed again before the PUT.

**Fix.** After 32 linear searches of more than 32 reads, the evaluation sorts the reads once. Small requests allocate nothing, as before.

**Tests.** `TestReadKeysAgreeBeforeAndAfterSort` checks the answers and the switch. The fault is one of CPU time, so `BenchmarkReadKeysOfWideTransaction` measures it: 42 ms on a heavily loaded machine.

**Cost.** One sorted copy of the read ranges per evaluation of a wide request.
