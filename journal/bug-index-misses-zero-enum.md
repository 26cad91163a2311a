# An index missed the records whose `MarshalText` field was absent

**Found by** a model-run test on real processes.

**Symptom.** An index and a count lacked the accounts whose plan was the omitted zero value, "free". `WithoutZeroValue` did not omit a zero UUID, so two such records violated a unique index.

**Cause.** An absent member had the empty text, whatever its type writes for its zero value.

**Fix.** From format 4 on, the definition has that text. An index of format 3 keeps its definition, which version 0.5 needs, until `BuildIndex` converts it after the finalization: writers switch at a fence, and each affected record gets its new entries. A drop and a rebuild was rejected, because reads and unique writes would fail meanwhile.

**Test.** `TestAbsentFieldHasTextOfZeroValue` and `TestBuildAddsZeroTextsAfterFinalization` failed before.

**Cost.** The conversion reads the table once, and [rewrites the entries](bug-conversion-restarts-max-age.md) of each affected record.
