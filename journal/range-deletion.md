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
