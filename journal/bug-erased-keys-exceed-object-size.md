# A backup's list of erased keys can exceed the store's object size

**Open. Found by** an independent model-run test of the operator's tools, from reading the code.

**Symptom.** A backup with history fails with the store's refusal of `starts/N/results/000000`. A repetition lists the same keys again. No data is lost, and a first backup at a new URL has no such list.

**Cause.** That object has every entry that the erasure log has received since the previous backup, at 65 bytes each. An envelope above 64 MiB is not compressed.
With 1,060,000 entries, it had 68,900,185 bytes, against the stand-in's limit of 32 MiB. An erased raw key takes one entry, and a table's record two.

**Considered, and not built.** A restore of the third release reads the shared list only from that object, so with several objects it could bring erased values back.
A part's own lines apply only to that part, and a digest does not tell its part, so every part would need the whole list.

**Test.** `TestBackupAfterManyErasuresFitsObjectSizeLimit` is the expected failure. It writes the log's entries directly, and scales the limit down, because the full size takes 47 s.
