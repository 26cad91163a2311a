# A dropped index left its values in the manifests

**Found by** an independent model-run test on real processes.

**How it showed.** An index function computed a value that its record does not have. After `DropIndex` and a full sweep, the store still had it.

**Cause.** Every version of a manifest lists the record's index values, and a drop removed only the entries.

| Option | Verdict |
| --- | --- |
| Rewrite the current manifests in transactions, and erase their earlier versions | Rejected on paper. Earlier listings would meet stubs, the erasure log would get an entry per record, and each later erasure would scan the other indexes |
| **Clear the sections in place, in a compaction** | Chosen. Timestamps and the other sections stay |
| In place, but inline the large manifests | Rejected on paper. A leaf of 1,000 references could grow to 100 MB. The step uploads new values instead |

**Fix.** The drop ends with a purge that clears the sections. No version changes, so the catalog records that purge. A standby repeats it, and an increment replaces the table.
A backfill copies no section of a dropped index, and a reader whose reference is outdated loads the new manifest. The purge needs format 4, so finalization runs it for the earlier drops.

**Second fix.** A model-run test found the values in a restore of a backup from before format 4. A copy has that format at once, so no finalization follows. A restore, and an import of tables, now end with the same purge.
Clearing the sections during the load was rejected on paper: each part would need the catalog of the backup first. The cost is one more instance that reads the catalog, and a rewrite of each table with such a drop.

An independent test timed restores of such a backup, on the stand-in with standard latency:

| Backup | Before | With the purge |
| --- | --- | --- |
| 200,000 records | 9 s | 31 s |
| 600,000 records | 14 s | 70 s |
| 8 tables of 500 records, purged one after another | 7 s | 41 s |
| No dropped index | 7 s | 7 s |

The database is usable during the purge. The purge reports no progress and is no job, so a killed command leaves the values (48 of 48) until it is repeated. The runbook says so.

**Wrong guess.** The same test found the values of an index that version 0.1 had dropped, after finalization. A step that scrubbed all tables of format 1 changed nothing, and was discarded.
That version has no manifests. The values are the history of the entries, which its drop deleted and did not erase. Any later drop, or erasure of a record, erases them.

**What stays.** A database that is read-only during its finalization keeps the earlier values until the next `DropIndex` of each table, which may name an absent index.

**Cost.** `DropIndex` rewrites the leaves of its table: 12.2 s instead of 7.5 s for 10,000 records, and 1,640 PUTs and LISTs instead of 539. The next increment has the whole table.

**Tests.** Those in `dropped_index_test.go` and `TestCopiesLoseValuesOfDroppedIndex` failed before the fix. `TestCopiesOfEarlierFormatLoseValuesOfDroppedIndex` failed before the second.
