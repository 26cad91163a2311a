# The cost of package table

## Problem

The main benchmark used raw keys, while the docs recommend tables, indexes and idempotency keys. `fleet --api table` measures that form.
Its target is latency and a bill within 15% of raw keys.

## Loading

A bulk load needs the stored form, which package `table` keeps private. Exporting its layout would widen the API, and copying it would
drift. The loader instead commits one record of each kind with placeholders, reads the stored entries, and fills those in.

## Measurements

`TestVirtual -workload=fleet -scale=0.03 -duration=30s`, one run per row, p50 / p99 in ms. Each row adds to the one above.

| Store-only mode | `publish` | `lookup` | Second page | $ per million commits |
| --- | --- | --- | --- | --- |
| Raw keys | 168 / 328 | 157 / 223 | 69 / 153 | 19.70 |
| Tables | 173 / 338 | 185 / 266 | 83 / 200 | 20.05 |
| A lookup prefetches the record's head and the second pass | 173 / 337 | 156 / 226 | 85 / 181 | 20.00 |
| A page of an indexed table counts its manifests in its first scan | 174 / 338 | 157 / 219 | 74 / 156 | 20.16 |

Three later seeds gave second pages a p50 of 85-90 ms against 75-77, so the last row's 74 was a lucky run. Its round trips fell from 1.59 to 1.42.
A member is a third larger in a table, because it contains its email, and has a manifest, so a page more often needs another leaf.

| `-peers -org-partitions=2 -slug-partitions=1`, before owners merged heads | `publish` | `lookup` | $ per million commits | $1,000 a month |
| --- | --- | --- | --- | --- |
| Raw keys | 159 / 278 | 166 / 280 | 2.13 | 94 |
| Tables | 180 / 329 | 203 / 330 | 2.53 | 97 |
| The caller checks absence; a lookup prefetches, and accepts the owner's cached head | 161 / 262 | 171 / 269 | 2.26 | 94 |

The first change affects only `publish`, and the others only `lookup`. The holders' GETs for an absence check count as reads, so compare the monthly bill.

The plan was to pass the check as a validated read. A read changes how a commit is routed and flagged, and fails it where a search would do.
`AbsenceRevision` only lets the head skip its search. It is not used without prewrites, where nothing overlaps it.

With merges, the two APIs do not reach the same layout in 40 s at this scale, and the merges set both p99s. Raw keys once reached a `publish` p50 of 97 ms, against 163.

## Unchanged index entries

An update rewrites all entries of its record. The commit of an entry therefore names the record's version, which is immutable: reading it needs no
fresh head and no validation. A prototype skipped unchanged entries, and read the records in the transaction. 500 records in 50 partitions, store-only:

| Round trips, GETs, PUTs | Rewrite (kept) | Skip |
| --- | --- | --- |
| Update of an unindexed field, one index | 4, 2, 3 | 2, 1, 1 |
| The same, two indexes | 4, 3, 5 | 2, 1, 1 |
| Unique lookup; with the record's head cached | 2, 2, 0; 1, 1, 0 | 3, 3, 0 |
| 50 records by an index; with their heads cached | 2, 42, 0; 1, 1, 0 | 3, 89, 0 |

With one index, skipping saves $10.40 per million updates, and costs $0.40-0.80 per million lookups and $19-35 per million pages. It pays below 13-26 lookups
per update. Correctness decided: an index cursor is a snapshot of the index's partitions only. Without the rewrite, it would miss
acknowledged updates unless it covered every partition of the table, and above 64 of those it would not be strictly serializable.

## The first lookup of an instance

A lookup and a dependent read in another partition, with 50,000 records in trees of depth 2, took 10 round trips: two heads, and two nodes each for the catalog, the entry,
the record and the last key. Fetching the inner nodes of the catalog's tree together gives 8. The hoped-for 5 needs the catalog in the head, which every read of that
partition would then transfer, and the upper levels of the other partition before its key is known. Neither was built.

## Limited ranges

A limited range read ahead only heads, so each partition cost a round trip for its leaf. It now reads ahead the trees that its limit will reach, judged by the last partition.

## Second pass: skipping entries after all

Only cursors and waits need the rewrite. The options for them, by reasoning:

| Option | Verdict |
| --- | --- |
| A cursor's snapshot covers the table too | Every cursor takes a PUT per partition, and locks a busy group. Not strict above 64 partitions |
| A snapshot at the wall clock | Misses acknowledged updates under clock skew |
| A lock on the entry instead of a write | Saves a version and no PUT |
| An option in the declaration | The default needs one of the above |
| The first cursor turns the rewrite on, behind a fence | Chosen: it pays once what the first option pays each time, and no guarantee changes |

An update of an unindexed field now takes 2 round trips and 1 PUT. Lookups did not get slower, as the prototype's had: a unique entry is only a hint, since
a record that has the value proves that no other has it. `lookup` takes 2.1 GETs and has a p50 of 80 ms, against 4.05 and 148 ms with raw keys.
Range reads of an unversioned index do pay the validation in the table above.

The first lookup reached 5 round trips without moving the catalog. Its trace showed one for the directory page, and two for the head and inner node of the last key. The first
heads of both namespaces have known names, so they load beside that page. The second pass then has to reload both, and starts beside the last leaf.

In peer mode the `publish` p99.9 was 20% and 36% above raw keys, in two seeds. Nearly all slow commits had no `AbsenceRevision`. Commits without prewrites get none, and the refusals of failed
idempotent calls are such commits. Checking absence in the pooled cache there too gave +6%, in one run that also had other changes to the commit path.
The second page of members stays 12-25% slower at p50 in store-only mode, for its larger records.
