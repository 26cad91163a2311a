# Long commands printed nothing

**Found by** model-run tests: on a full disk, `export` and `backup` were silent for over 40 s, and `upgrade --finalize` showed no progress.

**Cause.** A failed store request is repeated until its deadline, and a step of a long operation five times. Only the last error was reported. Finalization had no progress function.

**Fix.** A request that has failed for 3 s is logged with the store's error, at most once in 10 s per instance. That covers every command and every cause.
Finalization reports its step and the partitions that this has finished.

**Rejected.** Taking a full disk for `ErrRejected`. Space can return, and a running instance should then continue.

**Tests.** `TestExportLogsFullDiskWhileItRetries` and `TestFinalizationReportsItsSteps`. **Cost.** One warning in 10 s during an outage of the store.
