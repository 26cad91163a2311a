# A replicator without its standby stopped retention for good

**Found by** a model-run review.

**Cause.** A pass waits for an unreachable standby without a limit, and a background task kept renewing its protection in the primary.

**Fix.** The protection ends after a day, like that of a stuck feed. The standby's history then starts at the floor.

**Test.** `TestStalledFollowerDelaysRetentionForOneDay`. **Cost.** None.
