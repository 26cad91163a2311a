# An import could not resume in a restored backup without history

**Found by** a model-run test on real processes.

**How it showed.** The repetition got `ErrHistoryUnavailable` and advised a cancellation, which had nothing to revert to.

**Cause.** It planned from the state at its cutoff, which is below the floor of the restore.

**Fix.** It then plans from the present. The check of the cutoff accepts each key whose value precedes the cutoff. It still refuses an absent key, which may have been deleted since, and the error then advises a new job.

**Tests.** `TestImportResumesInCopyWithoutHistory` fails without it.

**Cost.** The job's report counts only the remaining changes.
