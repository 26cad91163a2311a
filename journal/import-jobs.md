# Imports, loads and restores are jobs

**Problem.** An import was identified by the digest of its records, and stored its progress as an ordinary record. Three faults followed:

- An export copied that record, and the import then [trusted it](bug-import-trusts-copied-progress.md) in another database.
- Every version had to derive the digest and the count of version 0.3, with a second filter pipeline and three flags. Two inputs with different content then had [one digest](bug-resumed-load-keeps-trimmed-value.md).
- A failed import was listed nowhere, and nothing could revert it.

## Into an existing database

The import checks its input, copies it into a sorted spool, and runs as a [job](jobs.md). The check for conflicts precedes the start, so a refusal stores no job.

| Question | Choice | Rejected |
| --- | --- | --- |
| Which versions are its own? | The job's batch log | The history of a progress key, which an erasure trims |
| A file that changes | The spool, whose digest must equal that of the check | A digest per block of the input. It parsed the file up to five times, and failed between two batches |
| The scope | Up to 128 ranges, cut at the gaps whose bounds differ earliest | One span, which any erasure interrupts. All keys, which exceed a value |
| Two imports of interleaved keys | One without `Overwrite` interrupts no other | Interrupting always, which breaks parallel imports of one data set |
| Is `Overwrite` part of the identity? | No, so that an import can continue with it after a conflict | |

**A conflict after the check leaves a job,** even if no batch has committed. An automatic cancellation of such a job was rejected. It would use up the ID, with which the caller
continues once the conflict is removed, and would stop another process that runs the same job. The start may also have interrupted other imports, which the record explains.

**Wrong guesses.**

- That an equal value needs no write. If an unfinished import has written it, the cancellation of that one deletes what the completed one relied on. Such a value is now written again.
- That the scope is harmless. Its bounds are keys of the input, and an interrupted job stays stored, so an erased key survived there. An erasure now widens the scope until it has none of its keys.
- That a read tells whose deletion is current. It returns no transaction ID for an absent key, so the first cancellation left the import's deletions in place.

## Into an empty location

No transaction exists yet, so the job's record is an object, named by the ID. It fixes the input, the database ID and, for a restore, the backup.

A cancellation cannot fence the create-only PUT of the descriptor. The job therefore first stores its result with a conditional PUT, and a cancellation needs a record without one.
`TestPausedLoadCreatesNoDatabaseAfterCancellation` pauses a process before each PUT.

| Option | Why not |
| --- | --- |
| Also write the record into the new database | A restore would no longer equal its source, and the source may have a job with that ID |
| Keep accepting a second restore while the database is unchanged | It read every head to guess what the ID now says |
| A job ID for `LoadPlan` | The plan already is an identity that its caller holds |

## Jobs of the source

An import copied the source's job records, so `ledger jobs resume` could run a copied erasure on the destination's own values. Only the restore of a whole database carries them now:
a backup, or one complete export in an empty location. There an unfinished erasure must stay visible.

These options were compared by reasoning, and not measured.

## A restore by version 0.1

That version stored no floor, so `AsOf` a time before a restore without history silently lacked values. Finalization now adds a floor at the load time if the load's record has
envelope version 1, some version precedes that time, and none had ended by then. An export with history in which no key ever changed looks the same, and gets a needless refusal.
