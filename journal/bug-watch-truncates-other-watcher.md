# A starting watch removed the changes that another was writing

**Found by** a model-run test on real processes. Version 0.5 passes.

**Symptom.** Two `ledger watch >> FILE` share one file. As one starts, 5 to 9 of 100 changes of the other vanish behind its saved cursor.

**Cause.** A regression from [the repair of a partial line](bug-watch-leaves-partial-line.md). A file's size grows during one large write, so the repair took that write for a partial line, and truncated the file.

| Option | Result |
| --- | --- |
| Lock the file for each write and for the repair | Other programs, and version 0.5, take no lock |
| Check the size again before the truncation | An append can still fall between the two |
| Append a space, which waits for a write in progress, and overwrite a partial line before it with spaces | Built first. It loses nothing, but indents 3 of 100 lines of a healthy file, which `grep '^{'` then misses |
| **Wait for such a write by touching the file, and overwrite the partial line with spaces if the size has not changed** | Chosen. No byte moves, and JSON allows spaces before the next line |

**Test.** `TestRepairKeepsLinesThatAnotherProcessAppends` depends on a race. It failed in 1 of 5 runs without the fix, and in none of 100 with it. `TestWatchRepairsLastLineOfItsOutput` now expects the spaces.

**Version 0.5** divides a line among two writes, which has [its own entry](bug-watch-divides-line-of-earlier-version.md).
