# A fencing token fell after a restore

**Found by** a model-run review, on real processes.

**Symptom.** A lease was acquired 10 s after a backup. In the restored database, an instance whose clock was a minute behind got a token 10 s below that one.

**Cause.** The restored heads' clocks were at the backup's timestamp. A forced promotion left them at its checkpoint.

**Fix.** A load starts the clocks of its heads at the time of its start, and a forced promotion advances them to the present.

**What remains.** The copy cannot know the timestamps that it has lost. A source that is still writable, or whose clocks were ahead of that time, can have issued a higher token. No margin is a fix: for any margin, an instance with a faster clock can commit after the last backup, and the backup is the same without that commit.
`TestCommitFollowsLostCommitsOfSourceWithFastClock` is expected to fail.

**Test.** `TestCommitOfSlowClockFollowsLostCommitsOfSource`, which fails without the fix. **Cost.** A forced promotion writes every head, also those whose clocks had reached the checkpoint.
