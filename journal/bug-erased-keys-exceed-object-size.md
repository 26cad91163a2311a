# A backup's list of erased keys can exceed the store's object size

**Found by** an independent model-run test of the operator's tools, from reading the code.

**Symptom.** A backup with history fails with the store's refusal of `starts/N/results/000000`. A repetition lists the same keys again. No data is lost, and a first backup at a new URL has no such list.

**Cause.** That object has every entry that the erasure log has received since the previous backup, at 65 bytes each. An envelope above 64 MiB is not compressed.
With 1,060,000 entries, it had 68,900,185 bytes, against the stand-in's limit of 32 MiB. An erased raw key takes one entry, and a table's record two.

**Rejected.** A part's own lines apply only to that part, and a digest does not tell its part, so every part would need the whole list.

**Fix.** The start keeps up to 2,048 entries, and names pages with the others. Version 0.4 would ignore the pages and bring erased values back,
so they exist only after finalization, and the start then has envelope version 3, which that version refuses.

**Test.** `TestBackupAfterManyErasuresFitsObjectSizeLimit` writes the log's entries directly, and scales the limit down, because the full size takes 47 s. It checks that the restore applies every page.
