# A clock offset showed a deleted claim beside its successor

**Found by** an independent model-run test of known and suspected bugs, on real processes.

**Symptom.** Pairs of instances passed a claim: one inserted its own after the other's deletion was acknowledged. With one clock 0.2 s ahead,
7 of 20 listings of 100 partitions, 3 of 12 exports, 3 of 9 backups and 13 of 17 snapshots had both claims. So did an ordered feed.

**Cause.** The deletion took its timestamp from the fast clock, and the insert a lower one from the slow clock. Offsets below 2 s were
not corrected. A wide read took the highest commit timestamp and advanced the heads to it one by one, so the insert could still land below it.

## Snapshots of the present, without a clock

| Option | Verdict |
| --- | --- |
| The cut of narrow listings, at any width | Not built. A cut is no timestamp, which increments, feeds and `OpenSnapshotAt` need |
| Barriers in all heads, or acknowledgements that wait until all heads are advanced | Not built. One pass over 30,000 heads takes 6 to 12 s, and all writers would stall for it |
| Advance the heads, read them again, and refuse after a later commit | Kept as the first step. Alone, it never finishes on a busy database |
| Every commit reads a shared object | Not built. It adds 6,000 GETs per second of one object, also when nobody reads |
| Instances poll that object, and the reader waits for their leases | Not built. It depends on the monotonic clock of a suspended machine |
| **A shared object, to which a fence in the heads sends the writers** | Chosen. It costs nothing between snapshots |

[Architecture](../docs/internals/architecture.md#snapshots-of-the-present) has the steps, and `internal/partition/oracle` the invariant. The write path gains
one declared fence and narrower values of the Commit's two timestamp bounds. Both can only make a head reject a request, and `ApplyRequest` is unchanged.

Wrong guesses in the design:

- The reader chooses its timestamp in advance. It would have to guess the length of its pass and the fastest clock. A ceiling that writers raise needs no guess.
- Writers tell the oracle before they acknowledge. A commit is visible from its flip, so a client could read the deletion and insert before that. The bound is now in the Commit.
- Every request declares the fence. Frequent listings would then reject a slow writer for ever. A call that stays below a ceiling needs no fence, so it stops declaring it.

The result is ordered with all commits. It is not always the set of commits that had flipped at the instant: one that was in progress can flip later below
the timestamp. Excluding that would make all later commits wait for it.

The first version [failed beside version 0.3](bug-mixed-fleet-snapshot.md). The same test found that `ledger verify` missed a damaged oracle,
which stops commits. It now checks that object and `DB/clock-lags` (`TestVerifyNamesDamagedOracleAndClockLags`).

## `AsOf` and ordered feeds

These read at every timestamp, so they need a common clock. That [remains open](bug-timestamp-order-without-common-clock.md): a commit wait on the store's clock was built and undone.

## Tests

`TestPresentHasOneClaimAtAnyClockOffset`, `TestWideListingHasOneClaimAtAnyClockOffset` and `TestTenantExportHasOneClaimAtAnyClockOffset` run on a store that
reports no time, and fail without the oracle. The other tests of those files script single steps.
The history checker requires an instant for each `OpenSnapshot` and wide listing. The simulation opens snapshots beside its clients.

## Cost

Virtual time, 50 ms per request, one run each, on the first version. `TestBackupOfBusyDatabaseFinishesAndStallsNoWriter -args -busy-partitions=30000`, with 20 writers of two random partitions:

| Beside | Duration | Commits: p50 / p99 / max in ms |
| --- | --- | --- |
| No reader | | 150 / 250 / 353 |
| A backup | 236 s | 150 / 250 / 789 |
| `OpenSnapshot`, which took one GET per partition before | 31 s | 150 / 593 / 755 |

With 600 partitions the slowest commit took 1.5 s: after a round, timestamps continue above the ceiling, and commits wait for that time. During a round each commit sends one GET
of the oracle. That was not measured at 6,000 commits per second.
