# A put reordered an array that it did not change

**Found by** a model-run review of the changed tests.

**Symptom.** A type that sorts its elements stored its own order with each put of another member. Version 0.4 kept the order.

**Cause.** The merge emitted the elements in the order of the new value, and the test's expected value had been changed to match.

**Fix.** An array whose new encoding equals its round trip keeps its stored order.

**Test.** `TestPutKeepsUnknownFieldsWithTheirElementInAnyOrder` expects the stored order again, now also at the top level. It failed before.

**Cost.** One sort of indexes for each array that differs from its round trip.
