# A read transaction never finds its cut after a merge

**Fixed.** No answer was wrong.

**Found by** repeating `TestLifecycle`. Its seed 7, with peers, failed with "it has missed the last change of tenant" in one plain run, and then in one of about 300 replays.

**How it showed.** A wait stayed in one run of its closure for six minutes, in which its range did not change. It kept sampling the same heads, one of which had been merged. A read with a deadline times out instead.

**Cause.** The search for a cut asks for one partial view per entry of the directory. The first key of a directory page stays after its head has been merged, so one head can have several entries.
Each view then omits the intents in the other entries' keys, and a cut needs one view with all intents in the head's part of the range. With lasting intents on both sides of such a key, no round gave one.
The stacks and the trace of the replay show the sampling of the merged head. They do not show the intents, which are inferred.

**Wrong guess.** The message suggested a lost notification. The wait had no subscription at that time.

**Fix.** If a sample lacks intents in its head's part of the searched keys, the search also loads a view of that whole part.

**Cost.** One more call per round for each directory entry of such a head. A page has up to 2,048 entries by default, so that is rare.

**Test.** `TestSecondPassReadsHeadWithSeveralDirectoryEntries` failed in 20 of 20 runs without the fix, and in none of 200 with it. Its first form passed without the fix: a scan without a limit loads the complete head.
