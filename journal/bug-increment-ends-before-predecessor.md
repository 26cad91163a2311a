# An increment ended before the export that preceded it

**Found by** `TestIncrementsBesideWritersRestoreTheLastState`, which failed now and then. No release had this bug.

**Symptom.** An import refused overlapping increments that were given in the order in which they had been taken.

**Cause.** Since the timestamp oracle, an export beside writers can end above the last commit. A later one on the idle database, with an older `Since`, ended at that commit.

**Fix.** An increment of the present ends at or above every recorded export whose time has come. The first version lacked that condition.
An independent model-run review found that one refused export of the future then stopped all increments (`TestRefusedExportOfFutureStopsNoIncrement`).

**Test.** `TestIncrementEndsNoEarlierThanExportsBeforeIt` failed before the fix.

**Cost.** None.
