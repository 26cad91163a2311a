# A restore with history lacked index entries that its source still had

**Found by** an independent model-run test of backups, whose restores lacked 2 to 42 versions in 2 of 3 seeds. Its harness was lost.

**Symptom.** A new check compared all versions of the source with those of a restore and an import after each backup, beside erasures, drops and retention.
In 19 of 24 seeds versions were missing, and all were ended index entries of records that had not been erased. Lookups and listings of the past then got
`ErrHistoryUnavailable`, although the source answered them. No version of a record, an event, a raw key or an idempotency record was missing.

**Cause.** The floor of an erasure spans the whole index. A later erasure of entries that ended long ago need not change it, so the restore dropped every ended entry under it that the
last increment had not replaced. [An earlier fix](bug-restored-index-omits-records.md) had turned the wrong answers into refusals, and accepted the loss.

**Fix.** Each increment with history replaces the keys of an index in the partitions that have such a floor, as it does for joined floors. It says so with a `removal` beside the floor,
which version 0.3 ignores. The restore then drops nothing under these floors. Without that statement it would still drop the entries of the index's other partitions.

**Rejected.**
- Trusting the replacement in an earlier increment: a later erasure of ended entries would come back. Nothing dates it, because version 0.2 writes no erasure log.
- Cutting each floor to its partition: an import would have to join thousands of floors.
- Repeating only the ended entries: it reads as much, and needs a third kind of increment line. It would shrink the increments, and was not built.

**Tests.** `TestRestoredIndexOmitsNoRecordOfAnEarlierTime` expected the refusal, and now expects the source's answer. It and `TestRestoreKeepsEndedEntriesInAllPartitionsOfErasedIndex`
failed before. The check then passed 40 seeds, and found no erased value or entry in the 20 in which it searched for them.

**Cost.** Every later backup or increment with history repeats an index in each partition that has ever had an erasure in it. Before, only the first one after each erasure did.
With a last increment of an earlier release, the entries are still dropped. Continuation passes repeat the index too.
An independent model-run test measured this with 100,000 records, two indexes in one partition, and one `EraseRecord`. The full export had 104 MB, and the full backup 5.55 MB.

| Increment, before and after the fix | Export bytes | Export GETs | Backup bytes | Backup GETs |
| --- | --- | --- | --- | --- |
| The first after the erasure | 42.0 MB, 42.0 MB | 510, 407 | 2.57 MB, 2.57 MB | 498, 480 |
| Each later one, with 10 updates | 10,795, 42.0 MB | 25, 400 to 469 | 3,627, 2.56 MB | 40, 451 to 475 |
| One without changes | 674, 42.0 MB | 25, 375 | 2,748, 2.57 MB | 35, 374 |

The restore of six backups took 10.4 s instead of 5.8 s, in one run on a loaded machine. It lacked no version instead of 18.

**An attempt to remove the cost.** A prototype repeated an index only under a floor above `Since`, and trusted that replacement in later restores. It restored an erased email address:
the timestamp of a floor is the end of the removed entries, not the time of the erasure, and the erasure log has no index entries. So an increment cannot tell that it is the
first after an erasure. `TestIncrementPassesOnErasureOfEntriesBelowEarlierFloor` fails with the prototype. A safe version needs a stored time for each purge, which fa7faaa does not write.

**End.** What remains is a refusal, and only if the last increment is from version 0.3 or earlier. That file is the same whether or not an ended entry was erased after the earlier exports,
so a restore must either refuse or bring erased values back. It is a [documented limit](../docs/limits.md#refusals-by-design), which `TestRestoredIndexOmitsNoRecordOfAnEarlierTime` tests.
