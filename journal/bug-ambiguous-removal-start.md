# A removal cannot always tell that its first read followed its repetition

**Open.** Found by model-run reviews of the [fixes for stalled removals](bug-command-stalls-in-open.md).

**How it shows.** A tenant's deletion, import or restore stalls before its first read. Its repetition succeeds, and a client writes. The first call
resumes and replaces that commit, in two cases. An erasure shares the code.

1. Its clock is ahead of that commit, and the store reports no time by which to correct it. S3 and directories do report it.
   The store's time does not help if the writer's clock is slow, by up to 2 s, and so dates the commit before the call. That follows from the code, and was not run.
2. The repetition, the write and the first read all end within 500 ms of the call.

An independent model-run test found a third case, which has no test here: fa7faaa writes no claim, so its repetition of an import or restore does not supersede a stalled one.

**Cause.** The call has stored nothing yet, and its first read shows the same state as that of a call which began after the write. Only time tells the two apart.

**Why it is open.** In the first case there is no common clock. Refusing every slow start would make removals impossible on a slow link. In the second,
a comparison with the clock in every call would refuse most erasures of a busy key's history. Neither was built.

**Tests.** `TestStalledFirstReadKeepsLaterCommitWithoutStoreTime` and `TestDeletionKeepsCommitAfterRepetitionWithinStartTimeout` are expected failures.
