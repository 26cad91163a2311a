# `drain --resume` had no effect

**Found by** an independent model-run test of peer mode.

**Symptom.** Two workers were drained, and the third closed. Resuming the two succeeded, but they never worked again.

**Cause.** Only a coordinator reread the assignment, and a drained member does not become one.

**Fix.** While no worker is left, each drained member rereads the assignment instead of reporting its load.

**Test.** `TestResumedMembersWorkWithoutCoordinator` failed before the fix.

**Cost.** One GET per member and report interval, in that state only.
