# Two records had one unique UUID after a put from the command line

**Found by** a model-run test on real processes.

**Symptom.** `ledger table put` stored a taken UUID in upper case. `VerifyIndexes` found no fault.

**Cause.** An index has the stored text. A typed write stores only the text that its type writes, and an untyped one any text.

**Fix.** The catalog marks the indexed fields that a type decodes itself. An untyped write must give those a text that is known to be canonical: the record's old one, one in the index, that of the zero value, or a lower-case UUID for a type of 16 bytes that writes those. [How puts decide](put-proofs.md) has the options.

**Still open.** A second model-run test found that the marks are missing in a table that an import has created without its declaration, and after version 0.5 has changed the catalog. `BuildIndex` now stores them. A typed write does so only if its instance has loaded the catalog without them.

**Test.** `TestUntypedWriteNeedsCanonicalIndexValues` failed before. `TestUntypedWriteAfterLossOfDecoders` is expected to fail before its `BuildIndex`, and failed after it too.

**Cost.** Any other new value of such a field needs the application. Records that were stored before are not found. A table of version 0.5 is protected from its first typed write or `BuildIndex` with this version on.
