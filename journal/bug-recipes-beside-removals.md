# The consumer and queue recipes ignored removals

**Found by** a model-run test on real processes. The queue's fault was a lead from reading the code.

**Symptom.** With a retention policy or `DeleteStream`, `applyEvent` committed 20 times for 10 events. An erasure during a restart stopped a part for good. The queue ran a job that was deleted or edited after its listing.

**Cause.** The consumer ignored `Exists` and lacked `AcceptsRemovals`. The queue's transaction did not read its job.

**Fix.** The consumer applies only changes with a value, continues over removals, and logs gaps. The queue reads the job in the transaction that handles it.

**Tests.** `TestConsumerAppliesEachEventOnceBesideRemovals` and `TestQueueHandlesCurrentStateOfListedJob`.

**Cost.** One more read per job. A consumer that lags beyond the retention skips those events with a warning, where it stopped before.
