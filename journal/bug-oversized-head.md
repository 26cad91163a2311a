# Two large transactions made a partition unreadable

**Found by** an independent model-run test of the core.

**Symptom.** One writer died with an intent of 50 MB: 4,096 merges with results of 4 KiB, and locks on 5,100 keys of 1 KiB. A second writer added 4,096 merges.
Every read and write of that partition then gave `ErrCorrupt`, for good. Both transactions were within the documented limits.

**Cause.** Only the decoder limited a payload to 64 MiB. The rule that large transactions wait for each other counted the operand of a merge, and not its result.

**Fix.** That rule counts the largest possible result. A head may decompress to 256 MiB, which also makes the heads of this bug readable again.
A payload above its limit is stored uncompressed, and is then read at any size, so no encoder can produce an unreadable object.

**Rejected.** Refusing the PUT of a large head. A merge of partitions cannot be undone after its Freeze, and must store the intents of both.

**Tests.** `TestHeadAbovePayloadLimitIsReadable` and `TestMergeResultsCountTowardIntentSpace` failed before the fix.

**Cost.** A transaction with many merges waits for a large intent in its partition, even if its results are small.
