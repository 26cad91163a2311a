# `PutRecord` moved unknown fields to other array elements

**Found by** an independent model-run test of the clients.

**Symptom.** A newer release stored `[{zoe owner} {ada viewer}]`. An older one, whose type is a sorted set without the role, changed another field. The record then had `[{ada owner} {zoe viewer}]`.
With one release, 3 to 8 of 20 puts of a set of numbers that is written in map order got `ErrSchemaMismatch`.

**Cause.** The merge paired the stored elements with the decoded and encoded ones by index. A type with its own JSON methods can reorder, join or skip elements. Two different numbers at one index also counted as a rounding.

**Fix.** The index counts only if every stored element has all the nonzero values of its counterpart. Otherwise an element is identified by equal bytes, or by decoding a record that has only that element.
If that fails too, a put that has something to keep is refused. So is one that would drop an element which the type skips.

**Rejected.** Accepting a pair of numbers that are equal as `float32`. Neighbouring large IDs in a set are.

**Tests.** `TestPutKeepsUnknownFieldsWithTheirElementInAnyOrder`, `TestPutDropsNoElementThatItsTypeJoinsOrSkips` and `TestPutTakesNoReorderedNumberForRounded` failed before.

**Cost.** One more pass over an array that differs from what the type writes back, and one small decoding for each element if the index is no evidence.
If the type cannot decode an element without the rest of its record, and also reorders or rounds the array, a put over unknown fields there gets `ErrSchemaMismatch`.
