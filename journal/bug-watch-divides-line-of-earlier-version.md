# A watcher of version 0.5 loses lines in a file that it shares

**Found by** a model-run test on real processes.

**Symptom.** A watcher of version 0.5 writes 20,000 changes to a file, while short runs of a newer one append to it. In some rounds a change was missing behind the saved cursor.

**Cause.** Version 0.5 writes whenever it has 64 KiB, so its file usually ends inside a line. [The repair of a partial line](bug-watch-leaves-partial-line.md) took that for the work of a killed run, and overwrote it with spaces.

| Option | Result |
| --- | --- |
| Repair only before the first write | Built first. Every run writes a checkpoint, so round 4 lost a change |
| Only end the partial line | It destroys no bytes, but `jq` again stops at the line of a killed run, which needs no second watcher |
| A lease on the file, to find other writers | It counts readers such as `tail -f`, and misses a writer that shares the descriptor |
| Overwrite the line once this run has printed it again | A restart may print other batches, and never the same checkpoint |
| Change nothing if the file grows within 3 s | Built second. All 15 rounds had their 20,000 changes, but [another watcher's line was lost](bug-watch-wait-loses-other-line.md) |
| **Change nothing if the line is continued within 3 s** | Chosen |

**Cost.** A start after a shortened write takes 3 s longer.

**Open.** Any watcher's output can fall between the two writes of version 0.5, and neither part of that line is then JSON. Each round above had 6 to 22 such lines, and 6 to 16 in the last five rounds with two watchers of version 0.5.
If that version pauses inside a line for over 3 s while a newer one starts, the first part is overwritten too. It takes no lock, so no other process can know when to write.

**Tests.** `TestWatchKeepsLineThatVersion05IsWriting` fails without the wait. `TestWatchKeepsLineOfPausedVersion05` is expected to fail.
