# A put is refused for a zero field that its type omits

**Open.** No fix was attempted, for lack of time. **Found by** an independent model-run test of unknown fields.

**How it showed.** After `omitempty` was added to a field, every change of an array element that was stored with `"Note":""` got `ErrSchemaMismatch`.
A type did the same to its own record, whose `omitzero` struct was stored as `{}`. Nothing is lost.

**Cause.** The type does not write that member back, so `mergeObjects` takes it for an unknown one. Dropping every zero member would be wrong: a newer release may tell `false` from an absent pointer.

**Test.** `TestPutChangesElementWithOmittedZeroField` is an expected failure.
