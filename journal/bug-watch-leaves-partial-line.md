# A killed watch left a partial line

**Found by** a model-run test of version 0.5.

**Symptom.** After `SIGKILL` and a restart of `ledger watch >> file`, one line was not JSON, and `jq` stopped there.

**Cause.** The buffer was written whenever it had 64 KiB, and the restart appended to the fragment.

**Fix.** Each write is whole lines. That alone is not enough, because a kill or a full disk can shorten one write. So a run first overwrites an incomplete JSON object at the end of a regular file with spaces; its cursor was never saved. Other text gets a line end.

**Cost.** One read of up to 16 MiB at the start. The repair needs `/proc` and permission to open the file.

**Tests.** `TestWatchRepairsLastLineOfItsOutput` and `TestWatchWritesWholeLines`.
