# A put adds the default of an unknown map key

**Open.** No fix was attempted, for lack of time. **Found by** an independent model-run test of unknown fields.

**How it showed.** A map's key type decodes unknown names as `viewer`. A put that changed only the title turned `{"owner":9}` into `{"owner":9,"viewer":9}`.

**Cause.** `mergeObjects` keeps the stored key as an unknown member, and writes the decoded one too. The final check passes, because both decode to one key.

**Test.** `TestPutAddsNoDefaultMapKey` is an expected failure.
