# A resumed load kept the heads of an attempt with other versions

**Found by** an independent model-run test of imports, before any release had it.

**How it showed.** An import into an empty store was killed after it had stored a head. Its repetition, by another release or with one more increment, succeeded, and the database had a value that the increment had trimmed.

**Cause.** Since a0714b2b, a load is named by the records that version 0.3 derives from the input. Two attempts with one name can thus load different versions, and a resumed one accepted any stored head.

**Fix.** It compares the stored head with its own, and refuses one with other versions. A name for the loaded records was rejected: version 0.3 would not recognize the finished load, and would import it again.

**Cost.** Such an import needs its first input and release, or an empty location. So does one whose settings give its trees another shape. The heads are stored just before the end of a load.

**Test.** `TestResumedBulkLoadKeepsNoHeadOfOtherRecords` failed before the fix.
