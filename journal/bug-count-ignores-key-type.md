# `CountRange` of an outdated declaration counted manifests

**Found by** a model-run test on real processes.

**Symptom.** After a drop and a declaration with a longer key, an older instance counted 6 for 3 records.

**Cause.** A count decodes no key, and the declared key length tells manifests from records.

**Fix.** It decodes its first key. An empty count uses [the check of key types](table-key-checks.md).

**Test.** `TestEachMethodRefusesOutdatedKeyType` calls every exported method with three states of the cached catalog. 78 of its 204 cases failed before.

**Cost.** One decoded key for each count.
