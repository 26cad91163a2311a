# The time of an import was quadratic in its floors

**Found by** an independent model-run test of the operator's tools.

**Symptom.** An export with 8,000 floors took 22 s to import.

**Cause.** `AddFloors` copied and sorted all floors for each one that it added, and the parser and the export called it once per line and partition.

**Fix.** It sorts once, and compares only overlapping floors. Those callers pass all floors in one call.

**Tests.** `TestImportAllocatesLinearlyInFloorCount` imports and exports 4,000 floors. That allocates 38 MiB, and 4,956 MiB without the fix.

**Cost.** None is known.
