# The token of an erased org reached the next org with its ID

**Found by** a model-run test of fleetapi in version 0.5.

**Symptom.** After `table erase-parent`, the org's admin token still wrote records there. When another customer got the ID, it read and published that customer's configs.

**Cause.** A token named only the ID, and the service assumed that orgs are never deleted.

**Fix.** The org's record and its tokens have the creation time. Writes and polls compare the two in their transaction, and every other request after its handler, so a new route is safe by default.
The refusal stores no idempotency record. A token of version 0.5 is valid if it was issued in or after the second of the creation.

**Rejected.** Never issuing an ID again keeps the erased ID, and lets the old token keep writing. The commit timestamp of the record changes when a tenant is moved or restored. A cached check leaves a window.

**Cost.** One more record read per write and poll, in the org's partition. The other reads of an admin take one more read transaction.

**Tests.** `TestTokenOfErasedOrgReachesNoLaterOrg`. Two tests used a token after the removal of its org. They now create the org again, with the same assertions.
