# A release is refused after it changes the zero value of an indexed field

**Found by** a model-run test on real processes.

**Symptom.** A release changes an indexed UUID to a pointer or a `string`. It gets `ErrSchemaMismatch` for writes of the table and reads of the index. Version 0.5 accepted it.

**Cause.** From format 4 on, the text of the zero value is a part of the index's definition.

**Still open.** Binding such a release to the stored definition was rejected: a nil pointer would be indexed as the zero UUID, so a lookup of `""` would miss it without an error. A fix needs a conversion that removes zero texts.

Binding it, and refusing only the reads whose range has `""` or the zero text, was rejected too: every listing of the whole index would fail for good, and a sparse unique index would not check the former zero text. Both options were compared by reading the code.

**Test.** `TestIndexedTextFieldBecomesPointer` is expected to fail.
