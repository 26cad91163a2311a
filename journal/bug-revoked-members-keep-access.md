# Many revoked members kept their access for minutes

**Found by** a model-run test of version 0.5.

**Symptom.** 70 members with one set of revoked credentials committed through their peers for over 114 s. The manual promises about 75 s.

**Cause.** Each member checks its successor's write access once a minute. A revoked member cannot report a failure, so one healthy member had to work through all revoked ones after it, at about one per second.

**Fix.** After it has stored the suspicion of its successor, a member checks the next 16 at once, then 256, and so on, up to the first that gives a proof. One PUT marks each batch.
It also skips unreachable successors, which had hidden the members after them.

**Rejected.** Checking everyone after any failed proof would send 360,000 calls in a store outage of 600 members. A batch therefore needs a successful PUT of the roster.

**Cost.** None while proofs succeed. One revoked member costs 16 more proofs. In virtual time, with the revocation just after a round of proofs, 68 of 70 members are removed after 69 to 70 s. 4 of 6 take 67 to 69 s.

**Remains.** The 75 s count from the last revocation of a series: a member whose predecessor loses its access just before checking it waits for the check of that predecessor.

**Tests.** `TestRevocationOfMostMembersEndsInTime` fails without the fix. `TestStoreOutageStartsNoBatchOfProofs` guards the cost.
Its first version counted the probes of the store too, which use the same object names, and so failed with and without the fix.
