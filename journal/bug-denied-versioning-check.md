# An erasure took a denied check for a bucket without versions

**Found by** a model-run test with the manual's own IAM policy. It was also a documented limit.

**Symptom.** Version 0.3 wrote a secret while versioning was enabled. After its suspension and an upgrade, the erasure succeeded, and a noncurrent version kept the secret.

**Cause.** The adapter ignored every `ErrRejected` of `GetBucketVersioning`, including a 403.

**Fix.** Only a server that lacks the operation counts as unversioned. After a denial the adapter lists the versions. If that is denied too, the erasure completes and returns `ErrVersionedBucket`,
which names the permissions. That result is not stored, so granting them ends it. The manual's policy has both.

**Tests.** The check `denied-version-list` of `TestHTTPAdaptersPassGuardChecks` failed before. `TestErasureFindsVersionsOfSuspendedBucket` required success after a 403, and now requires the error.

**Rejected.** Trusting a GET without `x-amz-version-id: null`, which would have kept the earlier policy sufficient. Issue reports of compatible servers say that Amazon sends that header in a suspended bucket,
and that some of those servers did not. No documentation that was found promises it, and a wrong guess hides erased data.

**Cost.** With the policy of version 0.5, every erasure and drop returns the error, also in a bucket that never had versioning. The changelog has the upgrade step.
