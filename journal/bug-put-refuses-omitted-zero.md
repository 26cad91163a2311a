# A put is refused for a zero field that its type omits

**Fixed.** **Found by** an independent model-run test of unknown fields.

**How it showed.** After `omitempty` was added to a field, every change of an array element that was stored with `"Note":""` got `ErrSchemaMismatch`.
A type did the same to its own record, whose `omitzero` struct was stored as `{}`. Nothing is lost.

**Cause.** The type does not write that member back, so `mergeObjects` takes it for an unknown one. Dropping every zero member would be wrong: a newer release may tell `false` from an absent pointer.

**Attempt.** A changed element dropped the zero values of those fields that its Go type has. An independent test then lost the `false` and `0` that a newer release had stored through pointers, so the change was undone.
Both cases have the same stored text, type and put, so no rule can accept one and refuse the other. Keeping the member needs the identity of the changed element, which a put does not give.

**Tests.** `TestPutChangesElementWithOmittedZeroField` was an expected failure. `TestPutDropsNoExplicitZeroOfElement` fails with the attempt.

**How it ended.** The put succeeds and [keeps the zero](schema-versions.md). That needs no identity after all: the zero agrees with the Go value of any element that omits it. Both tests pass.
