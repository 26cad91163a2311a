# A read transaction never finds its cut after a merge

**Fixed.** No answer was wrong.

**Found by** repeating `TestLifecycle`. Its seed 7, with peers, failed with "it has missed the last change of tenant" in one plain run, and then in one of a few hundred replays.

**How it showed.** A wait stayed in one run of its closure for six minutes, in which its range did not change. It kept sampling the same heads, one of which had been merged. A read with a deadline times out instead.

**Cause.** The search for a cut asks for one partial view per entry of the directory. The first key of a directory page stays after its head has been merged, so one head can have several entries. That had two effects.

| Effect | Fix |
| --- | --- |
| A sparse search retains four samples of a head. One round then replaced all those from before the instant, so no cut was valid | A sample counts as received when its revision first was |
| Each view omits the intents in the other entries' keys, and a cut needs one view with all intents in the head's part of the range. With lasting intents on both sides of such a key, no round gave one | The search then also loads a view of that whole part |

**Wrong guesses.** The message suggested a lost notification, but the wait had no subscription. With only the second fix, the seed failed again in the same way. Its searches are sparse, so the first effect probably caused its failures.

**Cost.** One more call per round for each directory entry of such a head. A page has up to 2,048 entries by default, so that is rare.

**Test.** `TestSecondPassReadsHeadWithSeveralDirectoryEntries` has a case for each effect, which fails without its fix. Its first form passed without either: a scan without a limit loads the complete head.
