# An erasure above thousands of policies starved beside writers

**Found by** an independent model-run test of the [fix for many policies](bug-many-policies-hide-other-history.md), before any release had that.

**How it showed.** `EraseRange` covered 2,000 trimmed policies of one partition. Beside six writers it took 147 s, and ended only after them.

**Cause.** The erasure adds a floor for each trimmed one. Each addition, and then each join, sorted all floors, in every attempt at the head's PUT.

**Fix.** They are added in one step, and joined into one first if there are more than 256.

**Cost.** That one floor also covers the keys of the erasure's scope between the policies.

**Test.** `TestErasureAboveManyPoliciesSortsFloorsOnce` failed before the fix.
