# The erasure of the last key with a prefix leaves a distant start key

**Open.** **Found by** the model of [restored start keys](bug-start-key-outlasts-its-record.md). It needs no restore.

**How it shows.** Three keys of one user are in three partitions. After `EraseKey` for each in ascending order, the store still has the user's name.
In the model, the start key of an empty partition kept a part of an index value after the erasure of the entry in the next partition.

**Cause.** A start key stays while a version shares its prefix. The erasure of the last such version checks only the bounds of its own partition, unless that has merged before.

**Tried.** A second selection of start keys after the erasure's own merge, when the search covers all of them. In 57 of 57 runs of the test, a node still had the name, so that is not the whole cause.
The node was not examined. It may have a bound that an earlier erasure had to keep. The change was not kept.

**Test.** `TestErasureOfLastKeyRemovesStartKeyOfDistantPartition` is the expected failure.
