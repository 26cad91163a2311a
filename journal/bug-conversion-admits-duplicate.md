# A unique index admitted a duplicate while it got its zero texts

**Found by** a model-run test on real processes.

**Symptom.** During `BuildIndex` of an index of format 3, a put took a value that another record had. The conversion then failed with `ErrKeyExists`.

**Cause.** The put claimed the entry with the zero text, and the unconverted record held the one with `""`.

**Fix.** During the conversion, a write that claims such a value also reads the entries with `""` in those fields.

**Still open.** The catalog changes before the fence is raised. In between, a writer with the earlier catalog can claim `""` after another has claimed the zero text. A crash of `BuildIndex` there extends that time until its next call. A further catalog state, in which writers claim `""` and read the zero text, would close it. It has not been tried.

**Test.** `TestConversionKeepsValuesUnique` failed before. `TestConversionKeepsValuesUniqueBeforeItsFence` is expected to fail.

**Cost.** Only during the conversion: 2^n - 1 further reads for a new unique value with n zero texts. Not timed.
