# A head moved to another owner during its merge

**Found by** an independent model-run check of the test suite. `TestMergeOfBusyHeadsDelaysWritesByThreeRoundTripsAtMost` failed 8 of 500 runs.

**How it showed.** A write took 380 to 410 ms, with a limit of 375. In the five failures that were read, of 6 in 400 traced runs, the coordinator moved the upper head between the start of the merge and its Freeze. No answer was wrong.

**Cause.** The pause of flushes and the prepared Absorb are in the memory of the old owner. The new one has to load the frozen head and poll its neighbor, and the writes that wait for the merge wait for that too.

**Fix.** The source of a planned move already prepares it. It now also waits until its head is no longer reserved for a split or a merge. A merger that has lost its head all the same gives up before it stores any node.

**Test.** `TestMoveDuringMergeDelaysNoWriteFurther` moves either head at three steps of the merge.

**Cost.** The coordinator waits up to 1 s instead of 250 ms for the source of a planned move. The owner of the lower head uses all of that, since its reservation ends only by a timeout. A move from a failed member does not wait.

**Failed attempt.** A check of ownership just before the Freeze. In a scan of the move's time in steps of 23 ms, moves between the Freeze and the Absorb still took writes to 450 ms.
