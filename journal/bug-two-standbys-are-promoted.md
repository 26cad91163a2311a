# Two standbys of one primary were both promoted

**Problem.** The second planned promotion found the primary read-only, which is what it needs, and succeeded. Both databases then accepted writes.

**Fix.** Before its last pass, a planned promotion stores its standby's ID and the version of the read-only fence in one object of the primary, with a conditional PUT.
The first ID for a version wins. The other standby is refused before its seal, so it remains a standby.

| Option | Why not |
| --- | --- |
| The ID in the fence itself | A fence keeps the highest version, so the later writer would win, and the two calls could win in different heads |
| One successor for good | After a failed promotion and a return to the primary, no other standby could be promoted. A return changes the fence's version, which already refuses the rest of the failed promotion |
| The claim as the last step | The loser would be sealed, and could never replicate again |

**What remains.** A forced promotion does not reach the primary, so it neither stores nor sees a successor. A promotion that is paused directly before its last PUT
can finish after a return to the primary, so that command must have ended first.

**A related message.** A standby refused writes with "safe to retry", because `ErrReadOnly` is an `ErrRetryable`. Its instances never accept a write, even after the promotion, so their error is now only an `ErrReadOnly`.
