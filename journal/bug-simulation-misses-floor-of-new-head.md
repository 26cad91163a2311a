# The simulation missed a joined floor during a split

**Found by** `TestTenants`, in one of 1,000 new seeds (43000951): the export of an earlier state of tenant `aaa` got `ErrHistoryUnavailable`. A few percent of the replays at most failed, and none of 20 with `-trace-store`.

**The library did what it documents.** That seed lowers `MaxErasureFloorCount`, and a head had joined the floors of erasures from tenant `a` to `aaa`. Such a floor has the timestamp of its latest erasure,
so it [refuses the earlier read](bug-erasure-hides-other-reads.md#narrower-floors). The simulation accepts that if a stored head has a joined floor that applies to the keys.

**Cause.** `hasJoinedFloor` looked only at the objects of heads. A split takes effect with one PUT of the parent, whose links hold the states of the children until those exist.
In a dump of the heads at the violation, the parent had the floor and ended inside tenant `aa`, and no object covered `aaa`.

**Fix.** `hasJoinedFloor` also decodes the initial states in the links, and applies the same conditions to them. The library is unchanged.

**Test.** `TestJoinedFloorIsFoundInUncreatedHead` fails without the fix. It also requires that other keys and later timestamps find no floor.
In instrumented replays of the seed with the fix, only a link had the floor in 8 calls of `hasJoinedFloor`, and no replay failed.
