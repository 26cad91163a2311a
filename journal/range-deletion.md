# Ordinary range deletion of typed records

**Problem.** Only raw keys had a range deletion. The only way to remove one stream was an erasure, which takes seconds and ends other tables' reads of the past. A counter could not be deleted at all.

**Decision.** `Log.DeleteStream`, and `Table.DeleteRange` on a table that has never had an index, are the existing range deletion of a head: one write, whatever the count of keys. The table's fence refuses it if an index has been added.
With indexes, the transaction reads the keys and deletes each record as `DeleteRecord` does, within the limit of 4,096 keys. `DeleteRangeInBatches` runs such transactions, four at a time.

| Option | Why not |
| --- | --- |
| A range deletion of the records, and a later cleanup of their entries | Until then a unique value is not free and an index lists absent records. Every index read would need a new case |
| No limit on the entries of one transaction | A head takes 1 MiB of intents, and 200,000 records have over 20 MiB |
| A job with an ID and a cutoff for the batches | That protects an erasure from a stalled call. An ordinary deletion keeps the history, and a late one is as any late write |
| An empty query deletes the table | An unset variable would delete everything. `End` alone is refused too: without its `Prefix`, it would cover all earlier tenants |

**A case that is easy to miss.** A put keeps the stored fields that its type lacks. After a range deletion in the same transaction it must not, although the stored record is still there.

**Batch size.** A transaction has its old records in memory, so batches start at 16 records and grow fourfold, up to 1,024 or 8 MiB. One that exceeds a limit is halved.

## Cost

`BenchmarkDeletion`: one call of a new instance under the standard profile, in real time, once each, at a load average of 40 to 110 on 32 cores. The indexed table has two indexes, neither in the order of the keys.

| Call | 200 records | 200,000 records |
| --- | --- | --- |
| `DeleteRange` without indexes | 0.26 s, 7 PUTs | 1.3 s, 524 PUTs |
| `DeleteStream` | 0.40 s, 6 PUTs | 1.2 s, 590 PUTs |
| `DeleteRange` of 200 records with indexes | 0.43 s, 24 PUTs | 0.43 s, 17 PUTs |
| `DeleteRangeInBatches` of all, with indexes | 1.1 s, 18 PUTs | 131 s, 126,494 PUTs |
| `ApplyExpiry` of all | 0.47 s, 11 PUTs | 161 s, 167,518 PUTs |

A first run of the 200,000 indexed records, at a low CPU priority, was stopped unfinished after three minutes.

**Open.** In virtual time, 30,000 indexed records take 7.8 s and 5,039 PUTs. So the PUTs per record rise from 0.17 to 0.63 with the size of the table. Scattered deletions in larger trees are the likely cause, but that was not examined.
The deletion of a counter is one ordinary write, and was not timed.
