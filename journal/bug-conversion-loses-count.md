# A count stayed wrong after an import beside its conversion

**Found by** a model-run test on real processes.

**Symptom.** A tenant was imported while `BuildIndex` gave a count its zero texts. The total stayed at 20,000 for 20,500 records.

**Cause.** Only indexes refused a writer with the former definition. Such a writer added to the subtotal of `""` behind the conversion's scan.

**Fix.** Indexes, counts and sums share that check.

**Test.** `TestConversionOfCountRefusesFormerDefinition` failed before.

**Cost.** An import or restore of a tenant can get `ErrSchemaMismatch` during the conversion.
