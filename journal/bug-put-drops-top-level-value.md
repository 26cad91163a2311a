# A put destroyed a value that its type writes as a scalar

**Found by** a model-run test on real processes.

**Symptom.** An unchanged put replaced a newer release's array by `null`, and its object by a string. As a member, the same value was kept.

**Cause.** A put was merged only if it wrote an object or array, and only for types with fields or elements.

**Fix.** Every JSON value is merged. So are the types with their own decoder, floats, and all types of a table with a schema version.

**Test.** `TestPutKeepsTopLevelValue` requires the same result at the top level and in a member. It failed before.

**Cost.** A put of such a type reads the old record, and so conflicts with its writers. `ReplaceRecord` does not.
