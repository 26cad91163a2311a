# A unique index admitted a duplicate while it got its zero texts

**Found by** a model-run test on real processes.

**Symptom.** During `BuildIndex` of an index of format 3, a put took a value that another record had. The conversion then failed with `ErrKeyExists`.

**Cause.** The put claimed the entry with the zero text, and the unconverted record held the one with `""`.

**Fix.** During the conversion, a write that claims such a value also reads the entries with `""` in those fields.

That alone left a duplicate possible: until the fence, a writer with the earlier catalog can claim `""` after another has claimed the zero text. So such a claim is refused until the catalog has `is_fenced` in the conversion.

**Test.** `TestConversionKeepsValuesUnique` and `TestConversionKeepsValuesUniqueBeforeItsFence` failed before.

**Cost.** While the fence is raised, or after a crash there until the next `BuildIndex`, a write that claims a unique zero text gets `ErrIndexNotReady`. During the conversion, a claim with n zero texts reads 2^n - 1 further keys. Not timed.
