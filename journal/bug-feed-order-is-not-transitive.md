# A feed could deliver two appends in the wrong order

**Found by** a model that read the cursor's computation. It has not been seen on real processes.

**Trigger.** A transaction that is too large for one batch, and a small one, append to one stream at the same timestamp.

**Cause.** The delivery order puts the changes that may span batches first, and sorts one transaction by key. The large transaction has both kinds, because its append must wait for the small one's.
The two rules then formed a cycle. In four of the six input orders of three changes, the result was wrong, and in two the later append came first.
The cursor inside a large transaction searches that order, so it could also have skipped changes.

**Fix.** The kind is compared first.

**Test.** `TestChangesThatMaySpanBatchesPrecedeTheAppendsOfTheirTransaction` fails without the fix.
