# A merge ended a feed that had missed nothing

**Found by** an independent model-run test of feeds and retention. Version 0.3 (fa7faaa) has it too.

**Symptom.** A feed of an idle partition got `ErrHistoryUnavailable` once that partition merged with a neighbour that had been trimmed later. So did earlier reads of its keys.

**Cause.** A floor has the whole scope of its policy, and only its head's range limits it. A merge kept the floor and widened that range. A feed's position does not rise in an idle partition, so it was below the neighbour's floor.

**Fix.** A merge restricts each trimmed floor to its side of the boundary. Each key so keeps the floors that it had. An erasure can copy such a bound, so the search for erased logs now ignores a floor that does not start at a prefix.

**Rejected.** Raising the position of an idle partition needs a PUT for each. The floors of erasures are not restricted, because their bounds name the erased range, and their fingerprints are joined by equal bounds.

**Second fix.** The first one restricted nothing above 128 floors, since a join above 256 would hide more. An independent model-run test of merges
reached that with 130 range erasures in the neighbour. The reason was obsolete, because only erasures are joined now. But the limit also keeps successive merges
from adding a floor each: without it, 1,000 merges left 1,000 floors. So it stays, and no longer counts erasures. It does not reduce the floors that both heads already have.

**Third fix.** A merge that would leave over 128 floors restricts nothing. A feed now [keeps its idle positions above all floors](bug-pass-after-merge-ends-reader.md) (`TestMergeKeepsFloorFromNeighborWithManyPolicies`).

**Cost.** More floors in a merged head, until later passes cover them. An export with history has their bounds, and thus a former start key. The format is unchanged.

**Tests.** `TestMergeKeepsFloorFromKeysOfNeighbor` and `TestFloorAtMergeBoundaryGivesLogNoSchema` failed before the fix.
`TestMergeKeepsFloorFromNeighborAfterManyErasures` failed before the second fix, and `TestSuccessiveMergesLimitTrimmedFloorCount` fails without the limit.

## Many policies

The limit counted the floors of all policies, although a merge restricts only those that span its boundary. A head in format 4 stores the `Scope` of each restricted floor, so the limit now counts only those.
`TestMergeKeepsFloorFromNeighborWithManyPolicies` was the expected failure. `TestSuccessiveMergesLimitTrimmedFloorCount` covers both formats.

A merge still widens a floor above 128 restricted ones, and within the first three bytes of a salted boundary. The next pass does the same, which is [open](bug-pass-after-merge-ends-reader.md).
