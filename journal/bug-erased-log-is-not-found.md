# After 256 erasures, a log or group without keys is not found by its name

**Found by** a model's reading of the code, and reproduced by a test: of 258 erased logs, 2 were not found.

**Symptom.** `OpenCollection` and `OpenGroup` return `ErrNotFound`, so the command line could not repeat an interrupted erasure of the last stream or parent. A declaration and `ledger jobs resume` need no search.

**Cause.** Once its versions are gone, only the history floor named such a collection. A head joins its floors above 256, and a joined one has only the start of the first.

**Fix.** The search also reads the scopes of the unfinished jobs. `TestLogAndGroupOfInterruptedErasureAreFoundAfterManyErasures` failed before.

**Cost.** A search that has found no version lists the unfinished jobs.

## What is open

The repetition of a completed erasure is still refused there, because a job's record has only digests. `TestErasedLogIsFoundAfterManyErasures` is expected to fail.
Reporting the job's result for any unknown name was rejected: a reused job ID beside a typing error would confirm an erasure that never ran.
Comparing the digests needs the key types of the log, which the erasure has destroyed, and the command's arguments do not tell a number from a string.
