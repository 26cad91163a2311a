# `ledger watch` did not sync the directory of its output

**Found by** a model-run review, as a lead from the source. No power loss was simulated.

**Symptom.** After `ledger watch --cursor-file a/cursor > b/new.jsonl`, a power loss could keep the cursor and lose the file, where the file system does not save a new name with its file.

**Cause.** The command synced the output, and only the directory of the cursor.

**Fix.** Before the first cursor, it also syncs the directory that `/proc/self/fd` gives for the output.

**Test.** `TestWatchSavesCursorOnlyAfterOutputDirectoryIsDurable` fails without that call.

**Cost.** One more sync for each process. Without `/proc`, or without permission to read the directory, it is left out.
