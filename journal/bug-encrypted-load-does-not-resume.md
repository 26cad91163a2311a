# A bulk load with an encrypting codec could not be repeated

**Found by** a model-run test on real processes.

**Symptom.** After a kill, the same job ID and records got `ErrJobIDReused`.

**Cause.** The digest of the input covered the encoded values, which have random nonces.

**Fix.** The job also stores a digest of the keys and of the values' JSON, and a call needs either digest. If only the encoding differs and the job has no result yet, the call restarts it under a new database ID.
A copy of the replaced record lets erasures find whatever a paused process still stores.

**Rejected.**
- Resuming under the same database ID. Objects are named by content, so those of the first attempt would stay unreferenced, in epochs that no erasure sweeps.
- Replacing the first digest. Unfinished loads of version 0.5 need it.
- Hashing values by reflection. Generated message types have caches and cyclic pointers.

**Test.** `TestLoadWithRandomizedCodecResumes` pauses the first call at each PUT, repeats it, and searches the store after an erasure.

**Cost.** One SHA-256 per record, and a JSON round trip per record with an application's codec. Such a repetition stores all records again.
A value that JSON cannot represent exactly still needs a deterministic codec, and fields with `json:"-"` are not compared.
