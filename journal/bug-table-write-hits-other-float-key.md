# A command wrote the record of another `float64` key

**Found by** a model-run test on real processes.

**Symptom.** `ledger table put samples 1800000060` replaced the record 1800000000. `delete` and `erase` destroyed it.

**Cause.** For an absent key, the command tried the nearest `float32` of any number, because the stored key type does not have the width.

**Fix.** The catalog lists the elements that a writer declares as `float64`, and those are never rounded. Any other is rounded only if it is the shortest notation of a `float32` below 2^24.

**Test.** The script `table-floats.txtar`.

**Cost.** A larger `float32` key needs its exact value, which `scan` prints.
