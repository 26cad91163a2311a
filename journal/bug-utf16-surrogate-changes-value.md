# An unpaired surrogate in a UTF-16 file changed the value

**Found by** a model-run test, as a lead.

**Symptom.** A line of a UTF-16 file with an unpaired surrogate was accepted, and its value had U+FFFD instead.

**Cause.** The decoder of `golang.org/x/text` replaced it before the line was checked.

**Fix.** Ledger's own decoder writes a byte that is not UTF-8 there, so the check refuses the line and names it. Refusing every U+FFFD would have refused valid files.

**Test.** `TestReadLinesRefusesOnlyUnpairedSurrogatesOfUTF16`.
