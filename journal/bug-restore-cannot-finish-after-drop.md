# A tenant restore could not finish after the drop of a table

**Found by** `TestJobsMatchModel`, seed 41001589, one of 3,000 new seeds at `26821ea6`. The product was wrong, not the model.

**How it showed.** `RestoreParent` returned `ErrNotFound` ("had nothing to restore") with the advice to repeat the call. The job stayed running, and every repetition got the same error,
so only a cancellation ended it. It had written nothing.

**Cause.** The tenant had records of only one table at the timestamp. The call passed its check, that table was dropped, and the job then started.
The catalog had changed, so the job planned again, and repeated the guard against a mistaken time or parent. The snapshot was now empty.
A drop after the start supersedes the job, so only a drop in that window had this effect.

**Fix.** The guards against a caller's mistake apply only before the job is stored. The job then deletes the records that are later than the timestamp, as a restore just before the drop would have.
The first call, a repetition and `ResumeJob` now share one planner, so a repetition no longer checks the names in `Exclude` again either. A new call is still refused.

**Cost.** None.

**Test.** `TestRestoreFinishesAfterDropOfItsOnlyTable` drops the table before the commit of the start. It failed before.
