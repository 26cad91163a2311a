# A cancellation reverted a later range deletion

**Fixed.** An interrupted restore had deleted a record. The application then deleted a range with that key, and the cancellation of the restore returned the record.
A range deletion gives no version to a key without a value, so the job's deletion was still current.

Every range deletion by the application now reads the list of unfinished imports and restores. For one that overlaps, it also reads the batch log, and deletes each key whose current version is that job's deletion.
The commit validates both reads, so a job that starts or commits a batch meanwhile makes the closure run again. The cancellation is unchanged.
A deletion that reaches its `Limit` does so up to its last record. The first fix had skipped it.

| Option, compared by reasoning | Why not |
| --- | --- |
| Store the deleted range in the job's batch log | Its bounds are keys of the application, which an erasure would have to remove without changing the range |
| A head also gives tombstones to the keys that a job has deleted | A new case in compaction and every reader, and a deletion with indexes is no range deletion of the head |
| Refuse range deletions beside an unfinished job | An abandoned job would stop the application |
| A fence instead of the read, raised by the job | It is free without a job, but a restored backup has the job and not the fence |

**Cost.** A range deletion also reads the partition of the jobs, and locks it if that is another one. Beside a running job on its keys, it contends with the job's batches.
An expiry needs nothing: a record that returns after its time expires again.
