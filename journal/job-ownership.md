# One job at a time holds a key

**Problem.** Model-run tests found six ways in which an import, a restore or a cancellation undid a confirmed write, after three rounds of patches. Four pieces of code each decided
in their own way whether a version was a job's, and retention removed the history that they read.

## Decision

| Rule | Owner | Replaces |
| --- | --- | --- |
| A version is the job's own, transparent or foreign. A job holds a key if its own version is followed only by own and transparent ones | `visitHeldKeys` | Separate walks in the cancellation, range deletions, the expiry and the conflict check of imports |
| A job takes over from every holder of its keys in the commit that starts it, and its cancellation hands the keys back | `interruptImports` | Imports that wrote each other's keys side by side |
| Every write passes one check of the cutoff | `Batch.CheckCutoff` | One check for tenants, another for the reversals of raw imports, and none for their records |
| The definition of an unfinished job protects its history | `ListProtections` | Counting the trimmed keys |
| The expiry is a transparent writer | `LogExpiry` | Two postponements |

## Overlapping jobs

| Option | Result |
| --- | --- |
| Refuse every overlap | A new job is the documented remedy for a stopped one, so programs for version 0.5 would break. Reasoned |
| Refuse only an import without `Overwrite` | Built first. Two existing tests failed, both a retry under a new job ID, so that import now takes over too |
| The new job inherits the earlier one's undo information | Its cancellation would also revert the earlier job, which is not the state before it. Reasoned |
| Cancel the earlier job first | A small import would revert a large one, and readers would see the tenant go back and forth. Reasoned |
| **Chosen:** take over and hand back | Interrupted jobs still form a chain of up to 32, canceled newest first. Its stored form is that of version 0.5, so that version's jobs need no migration, and the reader of the chain was needed for them anyway |

## Protection

| Option, compared by reasoning | Why not |
| --- | --- |
| A protection in the registry, as for a feed | It cannot start and end in the job's commits, version 0.5's jobs have none, and copies would have to carry it |
| Delay the whole policy | One abandoned job would keep the history of all tenants. A raw import still does this: a floor at its bounds would store keys of its input where no erasure removes them |
| End it after 24 hours | The cancellation would be inexact again |
| Store each earlier value with the job | It doubles the writes, and is one more copy for erasures to find |

A pass of version 0.5 ignores the protection, and so may one that began before the start of a job whose clock is slow by more than `HistoryAge`. The cancellation then counts the keys, as before.

## Range deletions

The first version kept all ranges of a job in one value, and joined neighbours above 64 KiB. An independent model-run test showed both to be wrong: 40 deleting instances made 188 calls
instead of 1,320, and an import skipped 5,215 keys between 1,600 ranges. Each range now has its own key, which is written without a read. The cancellation keeps relying on
[single deletions](bug-cancel-reverts-range-deletion.md), because it must outlast an erasure, and the bounds must not.

## Cost

Virtual time with 50 ms per request, on a cold instance. Each is one run. The second column also has the other changes of version 0.6 up to that day.

| Call | Version 0.5 | Now |
| --- | --- | --- |
| Raw import of 10 records; with `Overwrite` | 1.30 s; 1.05 s | 1.30 s; 1.15 s |
| The same for 20,000 | 2.85 s; 3.00 s | 3.50 s; 3.45 s |
| Restore of 10 records; of 20,000 | 1.61 s; 2.65 s | 1.56 s; 2.65 s |
| Restore of 10 events; of 20,000 | 1.70 s; 6.30 s | 1.50 s; 7.25 s |
| Import of 10 events; of 20,000 | 1.40 s; 6.30 s | 1.46 s; 6.95 s |
| Retention pass, in a small database; in a large one | 1.10 s; 1.59 s | 1.52 s; 1.85 s |
| `After` page among 20,000 events; beside an expired event | 150 ms; 150 ms | 150 ms; 200 ms |

## The model

`internal/lab/sim/jobmodel` runs one call at a time, and stops it at any store call. Each change of the database so has one cause, and the model needs no search for an order.
It does not inject lost requests, peers or clock offsets, which `TestTenants` and `TestDeletions` cover.

Its first stop points were uniform, and 153 jobs completed for 29 that were canceled. It now passes the calls before a job's start in strides.
One alarm was the model's fault: a call that is paused before the PUT of its start has already chosen its cutoff. Four were real: a [return marker](bug-consumer-misses-returned-events.md) that a listing missed, none behind an event of which a trim had left only the deletion, a completed import that returned the timeout of closing its instance, and a `DeleteRangeInBatches` that told no job because the import had yet to create its table.

Seeds 200,000 to 219,999 pass, without the later change for `MaxAge`, which the model lacks. On version 0.5, 869 of the seeds 1 to 8,000 fail. They include a resumed import that replaces a later commit, a restore that ignores a
range deletion or returns a canceled import's idempotency record, and once a cancellation that deletes later records. None showed a cancellation that deletes a completed import or undoes `DeleteRangeInBatches`: only scripted tests cover those.
