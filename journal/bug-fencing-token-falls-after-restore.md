# A fencing token fell after a restore

**Found by** a model-run review, on real processes.

**Symptom.** A lease was acquired 10 s after a backup. In the restored database, an instance whose clock was a minute behind got a token 10 s below that one.

**Cause.** The restored heads' clocks were at the backup's timestamp. A forced promotion left them at its checkpoint.

**Fix.** A load starts the clocks of its heads at the time of its start, and a forced promotion advances them to the present.

**Second fix.** The first said that no margin is a fix. That holds only without the store's time. With it, an instance takes its timestamps from a clock that is at most 2 s above the store's bounds, because it prefers the earlier of two that disagree.
A restore, the import of an export with tables and a forced promotion now wait out that lead before they read their own time: 2 s on `file://`, and 4 to 6 s where the store's time is an estimate, as on S3.

| Option, compared by reasoning | Why not |
| --- | --- |
| Start the heads' clocks ahead, without a wait | Timestamps in the future break the order across partitions until the time has passed them |
| Each acquisition waits until the store's time has passed its token | Every lease would pay for a rare restore, and a wait of 3 s outlasts a lease of 1 s |
| Refuse an acquisition whose token is ahead of the store's time | It closes the rest too, but one timestamp that is an hour ahead would stop the leases of its partition for an hour |
| A generation of the copy in the token's high bits | The token would no longer be a timestamp. It would fall after a return to the old primary, and after a second restore of an older backup |

**What remains, and why.** The copy cannot know the timestamps that it has lost. If nothing bounds them, then for any margin a faster clock can commit after the last backup, and the backup is the same without that commit.
Nothing bounds them on a store without a time, on one whose time is behind, or while the source stays writable. A machine that restores with a clock that is seconds behind cannot tell that from a store that is ahead.
`TestCommitFollowsLostCommitsOfSourceWithFastClock` is expected to fail.

**Test.** `TestCommitOfSlowClockFollowsLostCommitsOfSource` and `TestLeaseTokenFollowsLostTokenOfFastClock`, which fail without the fixes. **Cost.** That wait. A forced promotion writes every head, also those whose clocks had reached the checkpoint.
