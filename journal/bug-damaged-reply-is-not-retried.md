# A bit that flipped in transit gave `ErrCorrupt` for an intact object

**Found by** an independent model-run test of the store adapters.

**Symptom.** One damaged response to a GET failed the call with `ErrCorrupt`, in 19 of 20 reads.

**Cause.** Only the decoder verified the envelope's checksum, after the retries had ended. The gzip segments of backups had the same fault.

**Fix.** `storeio` takes a damaged envelope for a transient error, until two replies have the same bytes. The reader of segments does likewise. A LIST response has no checksum, and relies on TLS or TCP.

**Tests.** `TestReplyDamagedInTransitIsFetchedAgain` and `TestSegmentIsCorruptOnlyIfTwoRepliesAgree`.

**Rejected.** Comparing the body with its ETag. With KMS, and on other servers, an ETag is no MD5. An object that is damaged on disk would also never be reported as corrupt.

**Cost.** A second CRC-32C of each fetched body, and a second GET of a corrupt object.
