# A refused restore left an erased value in its target

**Found by** repeating `TestEarlierRestoreReturnsNoErasedValue`, which failed in 1 of about 100 runs.

**Cause.** The part with the erased record ends the restore with `ErrStateErased`, which then empties the objects of the other parts. Their PUTs outlive that cancellation.
One that the store applied after the listing stayed, with the record's index entry.

**Fix.** A load reclaims its objects only after the outstanding PUTs of its client have a reply, or have been canceled after a hedge delay and 1 s.

**What remains.** A PUT that the store applies later than that, or one of another process, is a [late upload](bug-late-upload.md).

**Test.** `TestRefusedRestoreReclaimsPutsInFlight` failed 200 of 200 runs before the fix.
