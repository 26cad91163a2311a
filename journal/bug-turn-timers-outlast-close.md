# The timers of a key's queue ran after Close

**Found by** an independent model-run test, which saw a callback of `scheduleRemoval` run after `Close` had returned.

**Cause.** The table of turns starts timers outside the instance's task group. They touch only its memory, but each starts a goroutine.

**Fix.** The end of the task group's context stops them, and the table starts no further one.

**Test.** `TestStoppedTableRunsNoTimer`.
