# Many revoked members kept their access for minutes

**Found by** a model-run test of version 0.5.

**Symptom.** 70 members with one set of revoked credentials committed through their peers for over 114 s. The manual promises about 75 s.

**Cause.** Each member checks its successor's write access once a minute. A revoked member cannot report a failure, so one healthy member had to work through all revoked ones after it, at about one per second.

**Fix.** After it has stored the suspicion of its successor, a member checks the next 16 at once, then 256, and so on, up to the first that gives a proof. One PUT marks each batch.
It also skips unreachable successors, which had hidden the members after them.

**Rejected.** Checking everyone after any failed proof would send 360,000 calls in a store outage of 600 members. A batch therefore needs a successful PUT of the roster.

**Cost.** None while proofs succeed. One revoked member costs 16 more proofs. In virtual time, with the revocation just after a round of proofs, 68 of 70 members are removed after 69 to 70 s. 4 of 6 take 67 to 69 s.

**Still open.** The 75 s count from the last revocation of a series: a member whose predecessor loses its access just before checking it waits for the check of that predecessor.
With 45 s between two revocations, the first member is removed after 99 to 101 s (200 runs). `TestRevocationBeforeThatOfPredecessorEndsInTime` is expected to fail. These options were not built:

| Option | Why not |
| --- | --- |
| Half the interval, or two checkers for each member | Twice the requests, and a series of three exceeds the bound again |
| All members check at the same instant | 600 PUTs in one second. A revocation between a member's own proof and its check still costs a further minute |
| A member that cannot store a suspicion asks another to check | It relies on the revoked member |
| Callers present a secret that the store rotates | It gives the bound, but for the right to read. It is a new peer protocol, which version 0.5 lacks |

**Tests.** `TestRevocationOfMostMembersEndsInTime` fails without the fix. `TestStoreOutageStartsNoBatchOfProofs` guards the cost.
Its first version counted the probes of the store too, which use the same object names, and so failed with and without the fix.
