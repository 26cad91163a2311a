# A removal that stalled at its start still destroyed later commits

**Found by** an independent model-run test of the [first fix](bug-stalled-removal.md), on real processes.

**How it showed.** A removal command started during a cut of its connection. Its repetition succeeded elsewhere, a client wrote, and the cut ended.
The first command destroyed that commit, and exited with 0. `import-parent` and `restore-parent` had the same gap. So had an open instance with
a round trip of 1 s, if the cut lasted 2 s.

**Cause.** A call trusts its first read to precede any repetition, unless that read is slow. Then it compares timestamps with the time of the call.

| Fault | Fix |
| --- | --- |
| The time was taken in the library, after the command had opened the database | The command passes the start of its process in the context |
| "Slow" scaled with the instance's own round trip, which says nothing about the repetition | It is 500 ms |
| A clock could be ahead by up to 1 s, the resolution of the store's time | The call narrows the bounds if the answer depends on them, and then computes its start from the elapsed time |
| The refusal was an `ErrRetryable` that said "safe to retry", although a retry destroys the commit | It is `ErrConcurrentWrite` |

**Rejected designs.** Starting at the confirmation leaves the bug in `echo yes | ledger erase`, so only the wait for the answer is subtracted.
Always comparing with the clock would refuse about every `EraseHistory` of a busy key, and every removal of a new value on a clock that is behind.

**Tests.** All seven cases of `TestCommandThatStallsBeforeItsOpenKeepsLaterCommits` failed before the fix. `TestStalledDeletionOnSlowInstanceKeepsLaterCommit` and
`TestStalledDeletionOnClockWithinStoreBoundsKeepsLaterCommit` fail without their rows. I expected `TestStalledFirstReadOnFastClockKeepsLaterCommit` to fail too,
but the store's time already corrected those clocks.

**Cost.** On a remote store, a command's open often takes over 500 ms. `erase --keep-current` then refuses a key that is written meanwhile, and any removal command
refuses values whose timestamps are all ahead of its clock, until that has passed them. Narrowing takes up to 32 GETs, and only if a head has a commit within about a second of the start.
