# An unset variable in `Start` deleted all records below `End`

**Found by** a model-run test on real processes.

**Symptom.** `DeleteRange` with `Start: {""}` deleted from the first key on, against the manual.

**Cause.** The check counted the elements of the tuple.

**Fix.** It examines the encoded bounds. The first element of `Start` that `Prefix` and `End` do not share must not be an empty string or byte slice, a zero byte array or the zero time, and `Prefix` must not end with an empty `TextPrefix`. The number 0 stays valid, because it is the ordinary start of a range of numbers.

**Test.** `TestRangeDeletionRefusesUnsetBound` failed before.

**Cost.** A program that meant such a bound must pass a higher one.
