# Probes of the store add to its refusals

**Found by** a model-run benchmark at full load under a new bucket's request limit. PUTs rose from 2,000 to 11,000 per second, 13 members per second resigned, and 11% of the publishes failed for 15 s after the limit had ended.

**Cause.** Refusals made a member's requests late, so it probed the store, and asked up to 14 peers to probe too. Each probe was retried without a token. All are in one directory, and so on one storage node.
A member that was unluckier than its peers resigned, and its work moved to cold caches, which need more GETs.

| Option | Verdict |
| --- | --- |
| No probe while the store refuses the member's requests | An earlier experiment answered 99.98%. It would hide a member whose requests alone are refused |
| Retries with tokens | Not built. The comparison would still be a matter of luck, and would spend the tokens of other requests |
| **A bounded count of tries, and a refusal counts only if none of three peers meets any** | Chosen |

A member whose requests are being refused asks first, and such a peer answers without a PUT. A resigned member still probes, because all members might otherwise stay resigned under the load that this causes.

| Virtual time | Version 0.5 | Now |
| --- | --- | --- |
| 30 members, 90% of the requests refused: PUTs per member and second; resignations | 11; 17 | Under 0.7; 0 |
| 200 members on 10 storage nodes with `bucket-limit=0.15`: publishes answered | 98.2% | 100%, 99.98% and 99.95% |
| The same: publishes and polls in the worst late 5 s | 92.3% | 100% in all three |

**Wrong guess.** With three tries, and a peer that reported success if either of its two PUTs passed, a member still resigned in one of several hundred runs at 50%. With five tries and any refusal counting, none did in 500.

**Cost.** If a third of the members alone get refusals, each comparison finds three unaffected peers with a probability of 30%, so they resign after about 7 s instead of 1 s (computed).

**Not reproduced** are the failures after the limit. The real run had no resignations then, but 1,800 to 2,400 hedges of replicas per second, which [now have a bound](bug-isolated-members-race-owner.md).

**Tests.** `TestRefusalsOfWholeStoreCauseFewProbesAndNoResignation` and `TestMemberWhoseRequestsAloneAreRefusedResignsUntilThatEnds`.
