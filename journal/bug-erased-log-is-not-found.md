# After 256 erasures, a log or group without keys is not found by its name

**Open. Found by** a model's reading of the code, and reproduced by a test: of 258 erased logs, 2 were not found.

**Symptom.** `OpenCollection` and `OpenGroup` return `ErrNotFound`, so the command line cannot repeat an interrupted erasure of the last stream or parent. A declaration and `ledger jobs resume` need no search.

**Cause.** Once its versions are gone, only the history floor names such a collection. A head joins its floors above 256, and a joined one has only the start of the first.

**Not tried.** The search could also read the scopes of the unfinished jobs.

**Test.** `TestErasedLogIsFoundAfterManyErasures` is expected to fail. It lowers that count.
