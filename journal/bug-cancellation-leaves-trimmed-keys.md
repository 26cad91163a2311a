# A cancellation left keys whose earlier values a policy had trimmed

**Found by** a model-run reading of the manual, which listed it as a limit, and a model-run test on real processes.

**How it showed.** After a retention pass, 49 keys of a canceled restore kept its values. With `MaxAge` alone, 13 did, although their earlier values were still stored. A cancellation also stayed `canceling` after the expiry of another tenant's event.

**Cause.** Only a running process protected the history, for 15 minutes after its death. The reversal of markers read at the cutoff, below the floor.

**Fix.** A pass reads the unfinished jobs, and keeps the versions that have ended since their cutoffs. Markers are reverted by the same code for all kinds of job, which ignores floors. See [the design](job-ownership.md).

**Tests.** `TestCancellationIsExactBesideMaxAge`, `TestUnfinishedImportProtectsReplacedValues`, `TestUnfinishedJobDelaysOnlyTrimsOfItsTenant` and `TestCancellationEndsAfterExpiryInLog` fail without it. `TestCancellationRevertsDeletionThatIsOlderThanHistoryAge` replaces a test that required the loss.

**Cost.** A pass reads the partition of the jobs. An abandoned job keeps history until an operator ends it, and each delayed pass logs that.
