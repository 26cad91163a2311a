# A restore that was paused before it read the clock replaced a later put

**Found by** an independent model-run test of tenant restores, as an unconfirmed lead.

**How it showed.** A process printed "started", called `RestoreParent`, and got SIGSTOP within 4 ms. Others deleted the tenant and put a value. In 1 of 341 runs, the resumed restore succeeded and replaced that value.

**Reproduction.** The same loop ran on file stores against the tested commit, with a quarter of the signals sent at once to a process on the sender's CPU. The process also reported an instant, which the harness compared with that of its SIGCONT.

| Reported instant | It preceded the pause | It followed the pause |
| --- | --- | --- |
| The statement before `RestoreParent` | 17 of 3,768 replaced the put | 396 of 396 |
| `RecordStart`, in an instrumented build | 0 of 3,699 | 394 of 394 |

**Cause.** Mostly the harness: its signal arrived before the call, and a restore that is called after a put must replace it.
The first guess was that this explained everything. It left the 17 runs, which were paused between that statement and `RecordStart`, a median of 22 µs later.

The library's part of that interval was not only computation. It called the application's tracer and the `Seek` of an import's input, and an erasure on an instance with a pending format upgrade sent store requests. Each can stall.

**Fix.** `RunUnboundedOperation` reads the clock first, for erasures, drops and changes of a parent. Only the checks of the arguments precede it.
A pause before that reading is the same to the library as a pause before the call, so no code can close the interval.

**Cost.** One context value per call. A slow tracer now counts towards the 500 ms of the first read.

**Tests.** `TestCallStalledInTracerKeepsCommitsAfterItsRepetition` failed before the fix for all of its eight calls, and so did `TestImportStalledInSeekKeepsCommitAfterItsRepetition`.
