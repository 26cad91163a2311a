# A reply that had lost its whole body gave `ErrCorrupt` for an intact object

**Found by** an independent model-run test of the clients.

**Symptom.** A gateway passed on the status and ETag of one GET with an empty body. The read failed with `ErrCorrupt`, without a second GET.

**Cause.** Only a body with either the magic or the checksum of an envelope counted as damaged. An empty one is the marker of a reclaimed object, so by the code,
reclamation could also have taken an object for overwritten. A body of one byte has half of the magic, and was not fetched again either.

**Fix.** `storeio` accepts an empty body only with the ETag of an empty object, or after a second empty reply. A part of the magic counts as the magic.

**Rejected.** Treating an empty body as a transient error. Where ETags are no MD5, each marker would count as a store error and cost a backoff.

**Tests.** `TestTruncatedReplyIsFetchedAgain` fails without the fix. `TestEmptyObjectIsConfirmedWithoutStoreError` covers such ETags.

**Cost.** Where ETags are no MD5, as with KMS, reading a marker takes two GETs.
