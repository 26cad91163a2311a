# An erasure beside a retention pass was not passed on to backups

**Found by** an independent model-run test of the backup fixes.

**Symptom.** A backup with history had deleted keys. They were erased while a retention pass was trimming them. Restores of all later backups had their values.

**Cause.** An erasure got a floor only for the versions that had been trimmed when its purge was stored. If a trim removed them later, the purge found nothing and raised no floor.

**Fix.** Each step of a trim also raises the floors of the head's pending erasures. The instance that flushes the head must have the fix.

**Test.** `TestTrimGivesPendingErasureItsFloor` fails without the fix.

**Cost.** No further request.
