# The catalog kept the hash of an erased duplicate

**Found by** a model-run reading of the code, and reproduced in a test.

**How it showed.** A build of a unique index reported a duplicate, and both records were erased. The catalog's history still had 64 bits of the value's hash, which confirm a guess.

**Cause.** Writes need those hashes until the build ends, and reads of the past need every version of the catalog.

**Fix.** The catalog has 11 bits of each hash. The whole ones have a key of their own, which a write reads only after a match, and which the erasure of the value or the drop of the index erases.
Short hashes alone were rejected on paper: each duplicate would refuse one new value in 2,000. Version 0.5 compares whole hashes, so this needs format 4, and its versions of the catalog stay.

**Cost.** The erasure of a record with an entry in an index that was built after its table scans the checkpoints. It runs one more erasure if the value was a duplicate. That was not timed.

**Test.** `TestErasureLeavesNoHashOfDuplicateValue` failed before the fix.
