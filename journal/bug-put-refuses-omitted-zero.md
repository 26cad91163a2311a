# A put is refused for a zero field that its type omits

**Found by** an independent model-run test of unknown fields.

**How it showed.** After `omitempty` was added to a field, every change of an array element that was stored with `"Note":""` got `ErrSchemaMismatch`.
A type did the same to its own record, whose `omitzero` struct was stored as `{}`. Nothing is lost.

**Cause.** The type does not write that member back, so `mergeObjects` takes it for an unknown one. Dropping every zero member would be wrong: a newer release may tell `false` from an absent pointer.

**Fix.** An unchanged element still keeps such members. A changed one is no longer refused if they are zero values of fields that its Go type has.

**Cost.** One more merge of an element that would have been refused, or is removed.

**Test.** Five cases of `TestPutChangesElementWithOmittedZeroField` failed before the fix.
