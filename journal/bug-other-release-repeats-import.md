# An import that the other release repeated was applied twice

**Found by** an independent model-run test of exports, with the command lines of fa7faaa and of version 0.4.

**Symptom.** One release imported a file with `--overwrite`, and a later commit changed one of its keys. The other release repeated the command, replaced that commit and reported success.
It took a full export with an expired append. In a fuzzer, 39 of 129 repetitions by the other release were applied again, 36 of them with history.

**Cause.** The key of an import's progress is a digest of the records that remain after its increments, erasures and trims. Five fixes had changed those records:
expired appends, deleted values of version 0.1, trims, joined erasure floors, and keys that the last increment replaces under a floor.

**Fix.** The digest, the stored count and the batches now cover the records that fa7faaa derives from the input (`admin/import_progress.go`). Flags on those records say which of them an
existing database does not get, and which stand for a deleted value of version 0.1. A new database gets the same records as before, under fa7faaa's digest.

**Rejected.** Changing only the digest. The progress is a count of records, so the other release would resume an interrupted import at the wrong record.

**A failed attempt.** The second erasure filter created stubs too, and so removed the flag from a trimmed value. A comparison with the previous build on the fuzzer's chains showed the extra deletion.

**Test.** `TestImportStoresProgressOfThirdRelease` has the digests and counts that fa7faaa's command line stored. Six of its eight cases fail without the fix.

**Cost.** An import filters its input twice in each pass. As in fa7faaa, an existing database gets no version that had ended under the floor of an erasure, even if the last increment has it.
