# LoadRange over 10,000 partitions timed out

**Found by** a model-run benchmark of pages across parents.

**Symptom.** A page of 10,000 records, each in its own partition, failed after 30 s on a new instance.

**Causes.** `CutRange` listed only the partitions in the directory pages that the instance had loaded. Each other page, with up to 2,048 partitions, became one piece,
which one goroutine read head by head. A session also searched its heads linearly for each read.

**Fix.** `CutRange` loads the pages of the partitions that it lists. A session has an index of its heads by key.

**Tests.** `TestPageAcrossParentsReadsPartitionsOfSeveralDirectoryPagesInParallel` times out without the first fix, and `TestFindPinExaminesNoOtherHead` fails with the linear search.
`go test ./table -run '^$' -bench Migration/pages -benchtime 1x -cpu 3 -args -records=20000 -orgs=10000` timed out before, and took 12 s in one run on a busy machine.

**Cost.** A listing across parents waits for a directory page when it reaches that.

**Wrong guess.** [An earlier profile](migration-speed.md) blamed only the linear search. With the index alone, the call still timed out, and used hardly any CPU time.
