# A file store kept an erased value in a temporary file

**Found by** an independent model-run test of data removal.

**Symptom.** A writer was killed during the PUT of a head. After the erasure of a key of that head, and `gc --full`, a file in `+tmp` still had the value.

**Cause.** Listings omit `+tmp`, and only a process that started an hour later removed the file.

**Fix.** An erasure ends with a GET whose context tells the adapter to discard unfinished PUTs. The file adapter removes all of `+tmp`, and syncs it. A running writer checks its condition and writes its file again.

**Tests.** `TestErasureRemovesTemporaryFileOfKilledWriter` and `TestWriterRepeatsRemovedTemporaryFile`.

**Rejected.** An optional interface, which an application's wrapper would hide without an error. Removing only unlocked files, which keeps those of paused writers. `O_TMPFILE`, which only Linux has.

**Cost.** A PUT that runs at the end of an erasure writes its file twice.
