# Close stalled running calls, and outlasted its context

**Found by** three independent model-run tests: of peer mode, of recorded histories and of commits.

**Symptoms.** In a rolling deployment, the running calls of a closing member stalled for 3 s, and failed with `ErrClosed`. `Close` returned seconds after
its context had ended. An interrupted listing returned a bare `context.Canceled`.

| Cause | Fix |
| --- | --- |
| A closing member leaves the roster. Its calls then waited for it to join | The calls of a closing instance do not wait for a join, and use the store |
| `Close` waits for every goroutine, but many follow only the context of their call. Prefetches followed none | `Close` cancels the contexts of running calls and prefetches |
| A round of samples waited to pass its replies to a read whose closure was running | It ends with the instance |
| Only scans, feeds and waits converted that cancellation to `ErrClosed` | All calls do. An unknown outcome remains one |

**Tests.** `TestCloseOfMemberFinishesRunningCallsWithinTwoSeconds`, `TestCloseCancelsGoroutinesOfRunningCall` and `TestCloseInterruptsReadsOfSeveralPartitions`
fail without the fix. `TestCommitThatReturnsErrClosedIsNotApplied` passed before too, and guards the new conversion.

**Cost.** Each call registers with the instance's context, which takes a lock and a few allocations. That was not measured.

**Wrong guess.** Cancelling the calls' contexts seemed enough. The third test still took 0.1 to 0.3 s for a timeout of 1 ms, and its goroutine dump showed the rounds.
