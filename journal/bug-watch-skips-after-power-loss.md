# `ledger watch` skipped changes after a power loss

**Found by** an independent model-run test of the clients.

**Symptom.** With `--cursor-file` and the output in a file, 9 of 10 changes were missing after a crash of the file system, and the cursor was past them.

**Cause.** The cursor was synced, and the output was not.

**Fix.** A regular output file is synced before the cursor is replaced, and the directory of the cursor afterwards.

**Test.** `TestWatchSavesCursorOnlyAfterOutputIsDurable` failed before the fix.

**Cost.** Two more syncs per batch.
