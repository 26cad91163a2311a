# `PutRecord` dropped a newer release's field of a cleared struct

**Found by** an independent model-run test of [the fix for randomized encodings](bug-put-refuses-randomized-encoding.md).

**Symptom.** A type had a field that is encrypted with a nonce, and an `omitzero` struct. A put that cleared the struct dropped the fields that a newer release had stored in it.
A put that replaced a field's former name dropped the unknown fields of the whole record.

**Cause.** To tell a cleared struct from a removed pointer, the merge compared the encodings of two records, with and without the member. With a nonce they always differ.

**Failed attempt.** Comparing the decoded values too fixed the reported case. A test of 900 generated struct shapes, in four variants, then counted the puts that lose a field:

| Variant | Before | With decoded values | Now |
| --- | --- | --- | --- |
| Deterministic | 96 | 96 | 0 |
| A nonce in the outer struct | 264 | 96 | 0 |
| A nonce in the inner struct | 140 | 96 | 0 |
| The decoder generates a missing ID | 200 | 200 | 0 |

So the two records also differed if the member allocated an embedded pointer, or if the decoder was not deterministic. Dropping any remainder that changes the new value still lost fields in two puts.

**Fix.** A member counts as removed if the program writes its zero value back, which needs no comparison, or if that value changes the object that is being put.
A comparison counts only if a record equals itself in two decodings.

**Tests.** `TestMergeKeepsUnknownFieldsOfEveryShape`, `TestRandomizedEncodingKeepsUnknownFieldOfOmittedStruct` and `TestRandomizedEncodingKeepsUnknownFieldBesideFormerName` failed before.

**Cost.** A few more decodings for each cleared struct. If the decoder is not deterministic, a put that removes an embedded pointer with unknown fields in an `omitzero` member can get `ErrSchemaMismatch`.
An `omitzero` struct whose own decoder turns `{}` into another value than zero, such as an optional value, still counts as a pointer.
