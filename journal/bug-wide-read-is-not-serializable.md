# A read of over 384 partitions was not serializable, and its wait never ended

**Fixed.** A model-run test found both on version 0.5.

**How it showed.** A read transaction over 400 partitions saw commit A without B, while a narrow one saw B without A. The only fault was a PUT that was a second late.
`WaitUntil` with such a closure never woke after a range read, and missed a commit after point reads.

**Cause.** [The fix of a timeout](bug-wide-busy-read-times-out.md) ran a wide read again at a snapshot of the present. That orders the commits in flight by timestamp, and not by their flips,
which is what other readers see. A snapshot session also records no ranges, so its wait watched nothing. No simulation had 384 partitions, and the threshold was a constant.

**Options.**

| Option | Verdict |
| --- | --- |
| Validate the snapshot | Not built. It needs proof that every commit below the timestamp flipped before every commit above it, which is the search for a cut again |
| Hold the oracle's ceiling while the heads are read | Not built. It would need one pass inside the writers' delay instead of two, but is a second kind of barrier |
| Record the reads of a snapshot session | It would fix the waits only |
| **Delete the fallback, and make the search for a cut sparse** | Chosen. One path serves every width, so waits and serializability need no special case |

**Fix.** The search was slow because each sample proposed two instants, and each instant is checked against all heads. Above `MaxDenseCutHeadCount` heads it now proposes one instant per round,
and up to four revisions of heads that have changed, so that one busy partition needs no barrier. Rounds do not overlap, the revisions that store the barriers count as a round, and
the barriers get their longest timeout at once. The check of an instant is unchanged, so no answer depends on which are proposed. Simulation seeds lower the threshold.

**Numbers.** Virtual time, standard store profile, three reads each, on a busy machine. Each writer commits to two random partitions in a closed loop. CPU time includes the writers'.

| Partitions, writers | Version 0.5: seconds; CPU seconds | Sparse: seconds; CPU seconds | Slowest commit, before and after |
| --- | --- | --- | --- |
| 200, 20 | 1.6 to 2.5; 8 to 56 | 1.2 to 1.6; 0.4 | 0.99 s, 0.86 s |
| 400, one writer on one partition | 2.8 to 3.4; 0.5 | 0.9 to 1.6; 0.2 to 0.3 | 0.45 s, 0.15 s |
| 800, 20 | 3.9 to 4.7; 1.2 to 1.4 | 2.3 to 3.2; 1.3 to 1.4 | 0.87 s, 1.02 s |
| 2,000, 20 | 5.9 to 9.8; 2.7 to 3.0 | 4.5 to 7.4; 4.7 to 18.8 | 0.85 s, 1.50 s |

My first threshold was 128. The dense search took 2 to 8 CPU seconds at 100 partitions, so it is 64, the width of a strict listing.

**Cost.** A wide read of busy partitions delays their writers for up to 1 s again. Two passes must fit into that second, at 256 requests at once, so
a busy read of about 2,000 partitions or more gets `ErrRetryable` where version 0.5 answered, possibly wrongly. [That stays open](bug-wide-busy-read-times-out.md).

**What an independent test found.** On real processes at a load average of 150, 1,200 partitions passed. At 2,000 the read timed out, and stored barriers every 2 s meanwhile, which cut the commits by up to 90%.
Each sample still examined the samples of all heads, and the GETs of a round waited for that. Samples are now kept by head, and the pause between the tries of a sparse search grows fourfold.

**Tests.** `TestWideAndNarrowReadsAgreeOnOrderOfCommits` and the case `range` of `TestWaitAfterWideReadEndsAtChange` fail without the fix. `TestWideReadBesideOneBusyPartitionNeedsNoWriteAccess` covers the anchors, and `TestWideReadDelaysWritersOnceByOneSecond` the writers.
