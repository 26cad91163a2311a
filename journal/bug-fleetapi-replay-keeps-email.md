# fleetapi's idempotency records kept an erased member's email

**Found by** a model-run test of version 0.5, as a lead.

**Symptom.** The erasure of a member leaves the org's idempotency records, whose results had the email and the name.

**Cause.** The result was the whole response.

**Fix.** The result omits both. A repeated request has the same digest, and so has them again.

**Cost.** An instance of version 0.5 replays such a response without the two fields. Earlier records keep them until they are erased. The digest of the request stays, so whoever can read the bucket can confirm a guess of the whole request.

**Test.** `TestIdempotencyRecordsHaveNoPersonalData`.
