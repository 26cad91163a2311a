# An erasure succeeded on a bucket with suspended versioning

**Found by** an independent model-run test of the clients, on MinIO.

**Symptom.** A secret was written while versioning was enabled, and erased after its suspension. The erasure reported success, and a GET with a version ID still returned the secret.

**Cause.** An instance knew of versioning only from the version IDs in its own replies.

**Fix.** An instance that has seen a version ID creates the object `versioned-bucket` before its next PUT, and every erasure looks for it. Earlier releases ignore that object.

Ledger still cannot know of versions if no instance of version 0.4 has written after seeing one: for example if versioning was suspended before the upgrade.

**Test.** `TestErasureReportsVersionsOfEarlierInstance`.

**Rejected.** `GetBucketVersioning` needs a permission that Ledger does not ask for. The version ID `null` does not prove that older versions exist.

**Cost.** One GET per erasure, and on a versioned bucket one PUT per instance. Erasures return `ErrVersionedBucket` until an operator deletes the marker.

## How it ended

In version 0.5 each erasure on S3 calls `GetBucketVersioning`. If versioning is suspended, it lists the object versions under the prefix, once per process, and a refused listing counts as a version.
Without the permission for the first call, the earlier behaviour remains. `TestErasureFindsVersionsOfSuspendedBucket` uses a mock; this was not run against S3 or MinIO.

Version 0.6 [reports a denied check](bug-denied-versioning-check.md).
