# `ledger table put` accepted a Windows-1252 file

**Found by** a model-run test on real processes.

**Symptom.** The application read U+FFFD in an address, and the real address could be claimed again.

**Cause.** `json.Compact` accepts any bytes in a string.

**Fix.** The command refuses invalid UTF-8 and unpaired surrogates, with the check of `table commit`. Every untyped write does so in indexed fields.

**Test.** `TestJSONValueMustBeValidUnicode` failed before.

**Cost.** One pass over the value.
