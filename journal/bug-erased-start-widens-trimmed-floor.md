# The erasure of a start key widened a retention floor beyond its policy

**Found by** `TestRemovalsWithReadLeases`, whose seed 25 failed in about 0.4% of its runs: "found the history unavailable without a removal of a version that it needs". A read was refused, and no answer was wrong.

**Cause.** A merge restricts a trimmed floor to its own side, so a boundary without a salt becomes one of its bounds. If that key was erased later, `eraseFloorBound` widened the floor to the key's first three bytes.
The floor no longer had the policy's scope, so it could exceed that. In one captured run, a floor from `key/00` to a boundary in `key/06` became that of the prefix `key`, and refused a read from `key/07` on.

| Option | Verdict |
| --- | --- |
| Widen only the erased bound, to the next remaining start key | Narrower, but that key can also be beyond the scope |
| **Store the scope beside the restricted bounds, and widen only the erased bound, within that** | Chosen. A head in format 4 has the field |
| Store it in exports too | Not needed: the boundary of a merge is no start key of a copy. Version 0.5 also refuses an unknown field |
| Let the simulation accept such refusals | Rejected: it would then accept the bug |

**What stays.** A floor that a merge has restricted before the finalization of format 4 has no scope, and is widened as before. `TestErasedStartKeyKeepsFloorOfFormat3WithinItsScope` is the expected failure.

**Cost.** Two more keys for each restricted floor of a head.

**Test.** `TestErasedStartKeyKeepsTrimmedFloorWithinItsScope` was the expected failure.
