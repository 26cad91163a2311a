# The erasure of a start key widens a retention floor beyond its policy

**Open.** A read is refused. No answer is wrong.

**Found by** `TestRemovalsWithReadLeases`, whose seed 25 fails in about 0.4% of its runs: "found the history unavailable without a removal of a version that it needs". Seed 6 failed once with that message. **It can fail CI.**

**Cause.** A merge restricts a trimmed floor to its own side, so the boundary becomes one of its bounds. If that key is erased later, `eraseFloorBound` widens the floor to the key's first three bytes.
The floor no longer has the policy's scope, so it can exceed that. In one captured run, a floor from `key/00` to a boundary in `key/06` became that of the prefix `key`, and refused a read from `key/07` on. The second capture had that wide floor too.

| Option | Verdict |
| --- | --- |
| Widen only the erased bound, to the next remaining start key | Narrower, but that key can also be beyond the scope |
| Store the scope beside the restricted bounds, and widen to that | Exact. It needs a field in format 4 and in exports. Not built |
| Let the simulation accept such refusals | Rejected: it would then accept the bug |

**Test.** `TestErasedStartKeyKeepsTrimmedFloorWithinItsScope` is the expected failure.
