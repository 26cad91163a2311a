# Tenant operations and incremental exports

[The manual](../docs/tenants.md) has the behaviour, and [task costs](../docs/benchmarks/task-costs.md) the method and the present figures.

## Deleting a parent

A parent of 100,000 records with two indexes took 24 s and 26,205 PUTs and LISTs, against a goal of 9.8 s and 13,600. Each flush of
random tombstones rewrote most leaves of the unique index.

| Option | Result |
| --- | --- |
| Batches in record order | 24 s, 26,205. Kept for a parent that is small against its indexes |
| Batches in the order of one index | Not built. It moves the random writes to the records, which are larger, and helps one index only |
| Entries first, records later | Not built. The indexes would be wrong in between |
| **One range deletion per index, with a filter on the record key** | 1.1 s, 4,616. It is one transaction, and compaction writes each leaf once |

The filter needed one more condition in `FindTombstone`, through which every reader already passes. Its price is a read of the whole index, and an intent that
blocks the index's writers for one commit. So it is used from one entry per four leaves, and up to 1,024 partitions. Those two bounds are from arithmetic, not from runs.

The first version read nothing of the parent. An attempt with an unknown outcome could then have committed after its own repetition, and deleted later writes.
It now reads the parent's first value.

The same change took `EraseParent` from 53 s and 36,530 to 19 s and 10,155. Of those 19 s, 5 are the compaction of the deletion, 6 the purge of the entries,
4 that of the records and 3 the sweeps. I expected steps of 512 leaves instead of 128 to halve that. They gave 17.4 s, and doubled the time of `DeleteParent`: not kept.
Purging all ended versions of the index would save the lists of keys, but would also remove other tenants' recent commit records, and with them their tokens.

## Import and restore

Both produce a sorted stream of changes, and one writer applies it through the ordinary maintenance of indexes. A restore finds its keys with the
scan that skips old subtrees, which the change feed and incremental exports use too.

| Question | Choice | Rejected |
| --- | --- | --- |
| Index values without the functions | The manifest of that time, or a list in the file under a checksum | Requiring declarations would have left the command line out. Trusting an edited file would corrupt the index |
| Records of two batches exchange a unique value | The earlier batch deletes the holder, whose own batch writes it again | One transaction for all connected records is unbounded: a rotation connects all of them |
| An erased version | Skip its record, and count it | Failing would make one person's erasure end all earlier restores of the tenant |
| Atomicity | None beyond a batch | A staged copy needs a generation in every key and index entry |

A paused restore is a paused writer that holds an old value. The erasure of a deleted record writes no version, so nothing made the restore conflict with it.
Every erasure in a table now ends by rewriting one key. Each transaction of a restore reads that key, and then its values again.

## Incremental exports

The first plan was to fail below a history floor, as a feed does. But a policy with only `MaxAge` keeps its floor one pass behind the present, and the erasure
of a record raises that of a whole index. Daily increments would never have worked. An increment therefore holds such keys completely, and says so.

Wrong guess: that this carries every range erasure into the restored database. A floor is the end of the last removed version, so a tenant that was deleted
before one export and erased after it came back with its history. Every increment now lists the floors of erasures, and an import drops the versions that
ended at or below them. Raising the floor to the time of the erasure would also have ended the feeds that had already passed the deletion.

An import merges the chain into one sorted stream for the bulk loader, which keeps timestamps and tables. Applying a lone increment to a database
would be cheaper for a standby, but nothing there records which export it equals, so a skipped increment would go unnoticed.

## Restores beside other tenants

A restore checked everything first, but a retention pass for another tenant's sessions could raise a floor between two of its transactions. The tenant
then stayed half restored, and no repetition could finish. A unique value that another tenant took after the check had the same effect.

| Option | Verdict |
| --- | --- |
| One transaction | A tenant can have a million records |
| Reserve the unique values first | Entries without records, which every index reader would have to tolerate |
| **Protect the timestamp** | Chosen for retention. The check is then final |
| **Undo after a final error** | Chosen for the rest. The undo is a restore to the timestamp of the check |

The undo replaces only keys whose current state is one that the call writes. A plain second restore would also revert the commits of a writer that
was not stopped. A failed batch no longer cancels the others, because an attempt with an unknown outcome could commit after the undo.

`DeleteParent` and a restore let a repeated call commit twice. Keeping the idempotency records in `DeleteParent` would not have helped tenants that
were already deleted, so the restore writes them again, before anything else.

The manual's schema had slugs in a table outside the group. No restore can know that an org's records depend on such a table. In the group, under a
unique index, a publish takes the same requests and round trips (`TestPublishCostsTheSameAsWithRawKeys`).

## Cost at commit ab1da0b

The commands run against a [stand-in](../docs/benchmarks/store-stand-in.md) of three nodes with the standard profile, with 4 cores of a heavily loaded AMD EPYC machine; one run each.
The database is a restored export of `examples/tables -orgs 2 -members N`, so its tables are in one partition.

| Time and peak memory, for N members | 100,000 | 1,000,000 |
| --- | --- | --- |
| `table list`, `get`, `lookup`, `history`; `scan` of a log by time | 0.5-0.7 s, 50 MiB | 0.4-0.7 s, 49 MiB |
| `table export-parent` | 1.9 s, 128 MiB | 15 s, 217 MiB |
| `table import-parent` into a new database | 24 s, 181 MiB | 199 s, 213 MiB |
| `table delete-parent` | 3.6 s, 204 MiB | 1.9 s, 179 MiB |
| `gc`, which finishes its background work | 10 s, 207 MiB | 64 s, 243 MiB |
| `table restore-parent` after that | 61 s, 303 MiB | 523 s, 398 MiB |
| `table erase` of one record | 5.3 s, 55 MiB | 6.4 s, 69 MiB |
| `table erase-parent` | 24 s, 267 MiB | 180 s, 686 MiB |
| `export` of the database | 3.7 s, 236 MiB | 50 s, 254 MiB |
| `export --since`, after one commit | 0.4 s, 49 MiB | 0.4 s, 49 MiB |
| `import` of both into a new database | 17 s, 65 MiB | 155 s, 72 MiB |

The library's figures are in virtual time, with two parents and random emails.

| Time, and PUTs and LISTs | 10,000 records | 100,000 records |
| --- | --- | --- |
| `ExportParent` | 0.3 s, 2 | 0.4 s, 2 |
| `ImportParent` into a new database | 2.3 s, 282 | 24 s, 12,807 |
| `RestoreParent` of 100 changed records | 1.0 s, 12 | 1.0 s, 9 |
| `RestoreParent` after `DeleteParent` | 2.7 s, 628 | 50 s, 21,844 |

An import or restore writes index entries in the order of their records, so its cost per record grows with the index. At 100,000 records, an incremental
export of 100 changes took 7 GETs, and the full export 2,655.
