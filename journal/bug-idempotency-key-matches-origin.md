# An idempotency record under a parent was taken for an origin

**Found by** an independent model-run test of the operator's tools, from reading the code.

**Symptom.** `ExportParent` omitted a record whose stored key ended with `\x00\xfeorigin`. After an import, its call committed again, or replayed the bytes of another record's origin.

**Cause.** An import stores a record's origin at its key plus that suffix, which nothing reserved. `isOriginKey` also matched the suffix across the parent's key,
as with the idempotency key `gin` under an integer parent that ends with the bytes `00 fe 6f 72`.

**Fix.** Under a parent, a key with the suffix gets `ErrInvalidArgument`. `isOriginKey` tests only the idempotency key.

**Cost.** A record that an earlier release stored with such a key is still not exported. `EraseIdempotencyRecord` refuses its key, so only `EraseParent` and retention remove it.

**Test.** Two cases of `TestIdempotencyRecordIsNotTakenForOrigin` failed before.

**Missed at first.** An independent test imported such a key from an export of version 0.3. It became the origin of another record, whose replay then got `ErrCorrupt`.
`ImportParent` now refuses that export before it writes. Its first check refused every such key, and with them the real origins that version 0.3 exports as records.
It now accepts a value that decodes as an origin (`TestImportAcceptsOnlyOriginsUnderOriginSuffix`).

**Missed again.** In a further independent test, 29 of 3,000 calls in such an export replayed with a later timestamp. An origin counts only in its record's transaction, and a batch can end between the two lines.
No call committed twice. A result of version 0.3 under the reserved suffix is also accepted if it happens to decode as an origin. If that origin is in the future, the tenant's next export is refused.

**Ended.** The parser holds each idempotency record back until no line of its origin can follow, and joins the two. One change then writes both, as for a
current export, and an origin in the future is refused before any write. An origin without its record is dropped. `TestReplayKeepsOriginThatVersion03Exported` failed before.
