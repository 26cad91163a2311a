# The webhook never passed its backlog, or exited at every start

**Found by** an independent model-run test of the clients.

**Symptom.** Under a rate limit, each try posted the same first 1,500 events. After the erasure of an org with an undelivered event, the process exited at every start.

**Cause.** A failed POST restarted the whole batch of the feed. The feed did not accept removals.

**Fix.** The process remembers the accepted events until it has saved their cursor, and skips them. It accepts removals, and logs each gap.

**Rejected.** Repeating only the failed POST. It would keep events in memory, and post them after their erasure.

**Test.** `TestWebhookPassesBacklogUnderRateLimit` and `TestWebhookContinuesAfterErasureOfAnotherOrg` failed before the fix.

**Cost.** The positions of one batch stay in memory.
