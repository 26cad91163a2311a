# `PutRecord` refused a value whose encoding is not deterministic

**Found by** an independent model-run test of the fixes in package `table`.

**Symptom.** Every update of a record with a field that is encrypted with a random nonce got `ErrSchemaMismatch`. Commit 9ff110b had extended that from structs to maps.

**Cause.** The merge of unknown fields was checked by comparing two separate encodings.

**Fix.** It is also accepted if the decoded values are equal.

**Test.** `TestPutAcceptsRandomizedEncoding` failed before the fix.

**Cost.** Two more decodings for such a value.

That fix let a put [drop unknown fields](bug-put-drops-field-of-omitted-struct.md).
