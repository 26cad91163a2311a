# fleetapi's invitation count answered 503 after the upgrade from version 0.4

**Found by** a model-run test on real processes.

**Symptom.** `GET /invitations/count` never became ready.

**Cause.** A table that is registered before format 3 has no counts, and fleetapi did not build this one. Its expiry registered the table at startup.

**Fix.** `BuildIndexes` builds the count, and reads no longer register a table.

**Test.** `TestBuildIndexesAddsInvitationCount` failed before.

**Cost.** Two reads of the catalog at startup.
