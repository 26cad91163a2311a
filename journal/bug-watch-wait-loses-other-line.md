# The wait of a starting watch cost another watcher a change

**Found by** a model-run test on real processes, in 2 of 2 runs.

**Symptom.** Two watchers append to one file. One ends inside a line and restarts at once. The other writes a change 0.3 s later, which is joined to the partial line. It is in no valid line, and its cursor is saved.

**Cause.** A regression from [the wait for version 0.5](bug-watch-divides-line-of-earlier-version.md), which took any growth of the file for the rest of the line.

**Fix.** The repair reads the appended text up to its line end. The rest of a divided object is never JSON by itself, so valid JSON is another line, and the partial one before it is overwritten. A complete object or other text only needs a line end, which it gets without the wait.

**Cost.** One read of the partial line every 10 ms during the wait.

**Open.** As in version 0.5, a line that another watcher appends between the shortened write and the restart stays joined to the partial one. Only the file's last line is repaired. `TestWatchKeepsLineAppendedBeforeRestart` is expected to fail.

**Test.** All six cases of `TestWatchKeepsLineAppendedDuringRepair` fail without the fix.

**A side effect.** If version 0.5 has divided its line just before the line end, both watchers write that end, which leaves an empty line. No change is lost, and `jq` accepts it. A model-run test showed that with a simulated second writer.
