# fleetapi of version 0.5 replays a newer response without `email` and `name`

**Found by** a model-run test on real processes.

**Symptom.** In a rolling deployment, a repeated write on an instance of version 0.5 gets its status and IDs, without those two fields.

**Cause.** This version keeps them out of idempotency records, which a member's erasure does not remove. Version 0.5 returns the record verbatim.

**Not fixed.** Storing them again would let them outlast an erasure, which is worse. Version 0.5 answers with the stored bytes, so those either have the two fields or the answer lacks them. The changelog has an upgrade step.

**Test.** `TestReplayByVersion05HasEmail` reads the record as that version does, and is expected to fail.

**Also rejected.** Storing both fields until finalization. Every record of that time would keep them after a member's erasure, for good, whereas the omission ends with the deployment.
