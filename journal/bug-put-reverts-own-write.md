# A second put of one transaction reverted the first

**Found by** a model-run test on real processes.

**Symptom.** A transaction put a record with the field `Plan`, and then with a type that lacks it. The commit had the earlier `Plan`.

**Cause.** Only the last put was merged, and with the stored record. A put after an insert or a replacement was not merged at all, and a read with the wider type did not see what a put would keep.

**Fix.** The puts are merged in order, each with the result of the write before it. A read through another declaration merges them first. [How puts decide](put-proofs.md) has the options.

**Test.** `TestWritesOfOneTransactionEqualSeparateOnes` compares 343 sequences of writes with one transaction for each write. It failed before, as did `TestPutKeepsMembersOfOwnInsert`.

**Cost.** One merge for each put instead of each record. No further request.
