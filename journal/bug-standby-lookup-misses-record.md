# A standby's lookup read a dropped index

**Found by** a model-run test on real processes.

**Symptom.** A lookup `AsOf` a commit gave `ErrNotFound` for an existing record, while the checkpoint passed a rebuild of the index.

**Cause.** The catalog was read at the checkpoint before that commit. The read of the entries then loaded the next checkpoint, and a standby has no fences.

**Fix.** `loadCatalogForRead` first requires that the checkpoint has reached the read's timestamp.

**Test.** `TestStandbyLookupUsesCatalogOfItsTimestamp` advances the checkpoint after each count of its reads. It got `ErrNotFound` before.

**Cost.** None: that GET of the checkpoint only comes earlier.
