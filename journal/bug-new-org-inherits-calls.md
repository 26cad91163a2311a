# A new org inherited the calls and the history of a deleted one

**Found by** a model-run test of fleetapi on real processes.

**Symptom.** An operator deletes an org, and creates another with its ID. A write of the new customer with an idempotency key of the former one gets 201, and is never applied. The history of a channel lists the former customer's versions, and a former page cursor reads the former audit log.

**Cause.** `DeleteParent` keeps histories and idempotency records, so that it can be undone. Only the tokens were bound to the org's creation.

**Fix.** The ID stays taken until the org is erased: `createOrg` reads the history of the org's record, and answers 409. That also keeps the ID free for `RestoreParent`.

**Rejected.** The creation time in each idempotency key would stop the stored records from replaying, and leaves the histories and cursors. Comparing a replay's timestamp with the creation time depends on clocks.

**Cost.** One history read for each creation of an org.

**Test.** `TestIDOfDeletedOrgIsTakenUntilItsErasure` fails without the fix.
`TestHistoryListsOnlyVersionsAfterRemovalOfOrg` had required that a new org sees the deleted one's version. It now restores the org instead, so its history still has a deletion to omit.

## After a restore without history

Such a restore drops the evidence of the deletion, and keeps the idempotency records. A test reproduced the loss: the new org's `POST /usage` got 201, and added nothing.

**Fix.** A replay counts only if its commit is not before the event `create_org`, the first of the org's audit log. Otherwise it gets 422, as the key does with any other request.
Each write reads the org's record, so that order holds at any clock offset, and every copy of an org keeps both timestamps. It also holds for the orgs and records of version 0.5.

| Option | Result |
| --- | --- |
| Store `GetTimestamp` in the org's record | Built first. With the creator's clock 1 s behind, the former call still replayed |
| The timestamp of the org's record | An import raises it, so the org's own calls would be refused |
| Refuse the ID while `ExportParent` finds a record | Each creation would need a temporary file, and a write of the database's one list of protections |
| A marker outside the org | It keeps an erased ID, and the orgs of version 0.5 have none |
| The creation time in each key | A repetition on an instance of version 0.5 would commit twice |

**Cost.** One range read for each replay. The former org's keys stay used up. The check needs that event, which fleetapi never removes.

**Test.** `TestOrgCreatedAfterRestoreReplaysOnlyItsOwnCalls` fails without the fix.
