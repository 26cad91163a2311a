# Two records had one unique UUID after a put from the command line

**Found by** a model-run test on real processes.

**Symptom.** `ledger table put` stored a taken UUID in upper case. `VerifyIndexes` found no fault.

**Cause.** An index has the stored text. A typed write stores only the text that its type writes, and an untyped one any text.

**Fix.** The catalog marks the indexed fields that a type decodes itself. An untyped write must give those a text that is known to be canonical: the record's old one, one in the index, that of the zero value, or a lower-case UUID for a type of 16 bytes that writes those. [How puts decide](put-proofs.md) has the options.

**Second fix.** A second model-run test found that the marks were missing in a table that an import had created without its declaration, and after version 0.5 had changed the catalog. No marks also meant a plain field.
The catalog now has `""` for a plain string, so no marks means unknown. A tenant's export carries the marks. Without them, an untyped write inferred a decoder from a zero text in the definition, and took any text in a notation of a UUID for one.

| Option for unknown marks | Result |
| --- | --- |
| Refuse every new string | It closes the hole. The command line could insert nothing beside an application of version 0.5, which never stores marks. Reasoned |
| Refuse a text whose lower-case form is in the index | It misses the application's later write of that form. Reasoned |
| Infer, and never store `""` | A plain field with capital UUIDs or MD5 digests would be refused for good. Reasoned |
| Infer until a typed write or `BuildIndex` stores the marks | Chosen at first. The marks of two releases are merged: otherwise the first `""` would hide a later decoder |

**Third fix.** While the marks are unknown, nothing tells a type that decodes other texts itself, such as one that folds the case of an address, from a plain string. So the first option replaces the inference:
without marks, every indexed field of the value counts as one that its type decodes. The catalog and a tenant's export now have the marks of all those fields, numbers included.

**Test.** `TestUntypedWriteNeedsCanonicalIndexValues`, `TestUntypedWriteAfterLossOfDecoders`, `TestUntypedWriteAfterLossOfCustomDecoder` and `TestImportKeepsDecoders` failed before. `TestImportKeepsMarksOfPlainFields` guards the cost.

**Cost.** Any other new value of such a field needs the application. Records that were stored before are not found. In a table of version 0.5 with a declared index, the first typed write commits the catalog once, and until then the command line refuses every value that the index lacks.
That recurs whenever version 0.5 changes the catalog. A typed write stores the marks only if its instance has loaded the catalog without them, and `BuildIndex` always does.
