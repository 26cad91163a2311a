# On Azure, an erasure succeeded while old versions had the value

**Found by** a model-run test against a mock. Soft delete was a documented limit.

**Symptom.** A secret was written while the account had versioning, and erased after that was disabled. The erasure reported success.

**Cause.** The adapter knew only whether its last PUT had got a version ID. Azure's documentation says that versions outlive the setting,
and that with soft delete each overwrite leaves a soft-deleted snapshot, which no response shows.

**Fix.** A version ID in any reply is kept. Each erasure ends with List Blobs of the whole prefix, including versions, snapshots and deleted blobs.
The listing must start after the erasure's last write. Concurrent erasures share it, and a retry continues it.

**Tests.** The checks `version-header`, `old-versions` and `denied-version-list` of `TestHTTPAdaptersPassGuardChecks`, `TestEachErasureFindsNewSoftDeletedSnapshots` and `TestAzuriteErasureReportsSnapshot`.
Azurite has neither versions nor soft delete, so those ran only against mocks.

**Rejected.**
- Get Blob Service Properties. It needs access to the account, and shows the present setting, not what an earlier one has left.
- One listing per process, as on S3. Soft delete can be enabled later, unseen.
- Listing only the heads. That is far cheaper, but misses an object that garbage collection has emptied while soft delete was on.

**Cost.** One request per 5,000 blobs of the database, each time that an erasure checks the store. A job checks twice. So the time of an erasure on Azure grows with the database.
In `TestLaterScansShareOneNewListing`, 20 overlapping checks of 50 pages send 100 requests.
