# A read of hundreds of busy partitions times out

**Fixed, except with credentials that cannot write, and for thousands of partitions.** A model-run review found this remainder of [the wide cut search](bug-wide-cut-search.md).

**How it shows.** 20 writers commit continuously, each to two random partitions of 800, on a store with random latencies. A `GetRange` over all of them got `ErrRetryable` after 30 s in three of three runs.
The reader and the writers shared three cores of a busy machine. Over 400 partitions it took 6 s, and over 200 it took 4 s.

**Cause.** The search for a cut is bound by CPU time. It spent 16 s in `findSample` and 9 s in `addSample`, which both examine the samples of all heads.

**Failed attempt.** An index of the samples by key, like that of the pins. The read still timed out in three of three runs, so the index was dropped.
`addCandidate`, `addPredecessors` and `checkVersions` are linear too.

**Second attempt, discarded.** From 256 samples on, the search kept only its last 64 candidates. In virtual time, with the same 800 partitions and 20 writers, the read and the writers then took 6.2 and 6.7 s
of CPU time. Without that limit the run had not ended after 44 s. So the count of open candidates matters more than any one linear search.

Dropping a candidate cannot cause a wrong answer. But a candidate needs a later sample of every head, and each sample adds two candidates. Under that limit most are dropped before
the next round can confirm them, and I could not show that a read always keeps one. A limit that retains candidates of every age was not tried, and nothing ran in real time.

**Third attempt, removed.** Above 384 heads, version 0.5 ran the read again at a snapshot of the present. That was fast, and [answered wrongly](bug-wide-read-is-not-serializable.md).

**Fix.** The sparse search of that entry.

**What is open.** Without write access a reader can store no barrier, so it needs two passes during which at most one head changes. `TestWideReadOfBusyPartitionsNeedsNoWriteAccess`
is an expected failure with that timeout. It replaces `TestCutExaminesNoSampleOfAnotherHead`, which showed only a cause of the CPU time.

With write access, two passes must fit into the second for which a barrier may delay a writer. `TestReadWhosePassesOutlastBarriersSucceeds` is an expected failure at 3,500 partitions.
Releasing all barriers with one PUT of the timestamp oracle would leave one pass. That was not tried.

**Fourth attempt, discarded.** Each barrier counts from its own PUT, and both passes go in key order. So one pass must fit into the second, and its length is the count of partitions divided by the requests in flight.
In virtual time at 50 ms per request, with ten writers and a timeout of 15 s, one run each:

| Partitions | 256 requests at once | 512 |
| --- | --- | --- |
| 3,500 | 9.7 s | 7.9 s |
| 5,000 | Timeout | 13.5 s |
| 7,000 | Timeout | Timeout |

512 is every connection of the instance, so its commits would queue behind the read, and that rate takes a whole core. It also only moves the limit.

**Why no reader alone can fix it.** The answer must be the state of one instant in the order of the flips, because narrow readers see that order. A GET shows only that a flip precedes its reply, or follows its request.
Two flips in different heads during one pass therefore have no known order, and the reader cannot know in advance which heads to sample more often. So writers must either stop for one pass, or record their order.

| Option | Verdict |
| --- | --- |
| Barriers that last as long as the pass | Not built. One read would stop the writers of thousands of partitions for many seconds, and version 0.5 waits for 1 s at most |
| A fence that makes all commits flip in one head during the read, which orders them | Not built. It needs no pause, but changes the commit protocol, and limits the fleet to the commits of one head |

Both need write access. A reader without it can use only an explicit `AsOf`, which has the order of the timestamps.
