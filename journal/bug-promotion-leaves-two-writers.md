# A promotion left two writable databases although the primary was reachable

**Found by** a model-run test of standbys, on real processes.

**Symptom.** Two databases acknowledged a claim of one slug, in two ways:

- One standby got a planned promotion, and a second one `--force`.
- The last PUT of a planned promotion was delayed. The operator saw no "Promoted", and ran `read-only off`.

**Cause.** `--force` never contacted the primary. A planned promotion read the primary's fence and then wrote the standby, and nothing ordered those two steps with `read-only off`.

**Fix.** The primary's `standby/successor` object orders all three operations with conditional PUTs. A planned promotion stores a revocable claim before its last pass,
and makes it final before the standby's last PUT. `read-only off` revokes a claim before it lifts the fence, and is refused by a final one. A forced promotion stores a final claim,
and fences each head that answers. A repetition does that for a primary that has come back.

| Option | Why not |
| --- | --- |
| Only final claims | `read-only off` could no longer abandon a promotion that failed early, which the runbook has always offered |
| Allow `read-only off` again once the promotion has finished | One command would still make two writers. The loss of the promoted standby is the only reason for it, so it needs `--force` |
| Let `--force` copy the last commits of a reachable primary | Its time would depend on a primary that the operator has given up, and it would change what the documented command keeps |
| `SetReadOnly` alone for `--force` | It reads all heads first, so one damaged or silent head left all others writable |
| A new field in the object | Version 0.5 refuses trailing bytes. It reads only the first element of the list, so a second one marks a revocable claim |

A claim of version 0.5 counts as final until a later fence ends it, because its promotion may have finished.

**Second fix.** A model-run test found that a refused `read-only off` had already taken a new sequence number, so the next `read-only on` ended such a claim.
The refusal now comes first, and makes the claim final (`TestRefusedReturnKeepsClaimOfEarlierRelease`).

**What remains.** Nothing can fence a primary that the promoter cannot reach. Another database at its location counts as such a primary: a refusal would block the promotion after a loss, and the result reports no fence (`TestForcedPromotionBesideOtherDatabaseReportsNoFence`).

**Still open.** `read-only off` of version 0.5 ignores the claim, and so does its `--force`. That command reads only the marker and the heads, and raises the fence above whatever they have.
A fence only rises, and so does the role in the marker. A state that stops the command would therefore be permanent, and `read-only off --force` could not return to the primary after the loss of its standby.
Version 0.5 cannot open a finalized database. `TestReadOnlyOffOfVersion05LeavesOneWriter` is expected to fail.

**Tests.** `TestReachablePrimaryHasOneSuccessorWithForce`, `TestPausedPromotionAndReturnToPrimaryLeaveOneWriter` and `TestForcedPromotionFencesWhatItReaches`.

**Cost.** One GET and PUT more in a planned promotion, and in `read-only off`. A forced promotion waits up to 10 s to open an unreachable primary, or up to 15 s for one that is open already.
