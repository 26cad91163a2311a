# An owner without its peer network keeps its head

**Open.** No answer is wrong, and no call failed.

**How it shows.** With a third of 30 members cut off from their peers, the `publish` p99 at the connected ones was 1.0 to 1.2 s in 2 of 10 runs, and under 500 ms in the others.

**Cause.** An isolated member never reads the assignment, so it and the new owner both write the head. The loser of their races posts to the winner's mailbox, and that can be the connected one.

**Attempt.** An isolated owner reloaded the assignment with each report. That passed 18 of 18 runs. But with all peer traffic cut, `TestMailboxCallStoredAfterErasureIsRemoved` then sometimes
found no call in a mailbox. The cause is not known. An owner that gives up its head to a member that never learns of it would be worse than this bug, so the change is not kept.

**Test.** `TestIsolatedOwnerLearnsThatItsHeadHasMoved` is an expected failure.
