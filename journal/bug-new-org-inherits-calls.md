# A new org inherited the calls and the history of a deleted one

**Found by** a model-run test of fleetapi on real processes.

**Symptom.** An operator deletes an org, and creates another with its ID. A write of the new customer with an idempotency key of the former one gets 201, and is never applied. The history of a channel lists the former customer's versions, and a former page cursor reads the former audit log.

**Cause.** `DeleteParent` keeps histories and idempotency records, so that it can be undone. Only the tokens were bound to the org's creation.

**Fix.** The ID stays taken until the org is erased: `createOrg` reads the history of the org's record, and answers 409. That also keeps the ID free for `RestoreParent`.

**Rejected.** The creation time in each idempotency key would stop the stored records from replaying, and leaves the histories and cursors. Comparing a replay's timestamp with the creation time depends on clocks.

**Limit.** A restore without history drops the evidence of the deletion, and keeps the idempotency records.

**Cost.** One history read for each creation of an org.

**Test.** `TestIDOfDeletedOrgIsTakenUntilItsErasure` fails without the fix.
`TestHistoryListsOnlyVersionsAfterRemovalOfOrg` had required that a new org sees the deleted one's version. It now restores the org instead, so its history still has a deletion to omit.
