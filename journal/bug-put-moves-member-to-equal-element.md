# An untouched element lost its unknown members to one that became equal to it

**Found by** a model-run test on real processes.

**Symptom.** A put gave the first replica the size of the second, and the volume of the second moved to the first.

**Cause.** Equal elements were matched by rank, which was doubted only if their count fell.

**Fix.** It is also doubted if their count rises other than by an append, or if they move other than by insertions or removals. The put is then refused if they have unknown members. [How puts decide](put-proofs.md) has the options.

**Test.** `TestPutOfEditedArrayIsExactOrRefused` tries each change, insertion, removal, exchange and move in all arrays of up to four elements of three values. It failed before.

**Cost.** Some such puts that were right are refused. The tag `ledger:"key"` avoids that.
