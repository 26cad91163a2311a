# Array elements exchanged unknown members if `ID` had a JSON tag

**Found by** a model-run test on real processes.

**Symptom.** A put exchanged the names of two servers, and their volumes followed the names.

**Cause.** The default key was looked up only by its JSON name, so `Name` took its place.

**Fix.** The Go name comes first.

**Test.** `TestPutIdentifiesElementByGoName` failed before.

**Cost.** None.
