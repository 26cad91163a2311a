# A read of hundreds of busy partitions times out

**Fixed, except with credentials that cannot write.** A model-run review found this remainder of [the wide cut search](bug-wide-cut-search.md).

**How it shows.** 20 writers commit continuously, each to two random partitions of 800, on a store with random latencies. A `GetRange` over all of them got `ErrRetryable` after 30 s in three of three runs.
The reader and the writers shared three cores of a busy machine. Over 400 partitions it took 6 s, and over 200 it took 4 s.

**Cause.** The search for a cut is bound by CPU time. It spent 16 s in `findSample` and 9 s in `addSample`, which both examine the samples of all heads.

**Failed attempt.** An index of the samples by key, like that of the pins. The read still timed out in three of three runs, so the index was dropped.
`addCandidate`, `addPredecessors` and `checkVersions` are linear too.

**Second attempt, discarded.** From 256 samples on, the search kept only its last 64 candidates. In virtual time, with the same 800 partitions and 20 writers, the read and the writers then took 6.2 and 6.7 s
of CPU time. Without that limit the run had not ended after 44 s. So the count of open candidates matters more than any one linear search.

Dropping a candidate cannot cause a wrong answer. But a candidate needs a later sample of every head, and each sample adds two candidates. Under that limit most are dropped before
the next round can confirm them, and I could not show that a read always keeps one. A limit that retains candidates of every age was not tried, and nothing ran in real time.

**Fix.** Above 384 heads, a read transaction whose second pass fails searches for no cut. It runs again at a snapshot of the present, as a wide listing does. That snapshot stands for an instant only in the keys
for which it was opened, so a run that reads other keys is repeated with those too. In virtual time, 800 partitions and 20 writers took 0.9 s of real time instead of 29.6 s. It costs up to three PUTs per partition.

**Tests.** `TestReadOfHundredsOfBusyPartitionsSeesOneStateAtSnapshot`. An instance whose PUTs are rejected still searches, and `TestCutExaminesNoSampleOfAnotherHead` is an expected failure. It shows only the largest cause, because the timeout itself depends on the machine's speed.
