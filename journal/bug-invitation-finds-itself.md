# An accepted invitation found its own email taken

**Found by** a model-run test of fleetapi in version 0.5.

**Symptom.** While the index `folded-email` was dropped or unbuilt, accepting any invitation gave 409.

**Cause.** The search for other spellings followed the insert, and a transaction sees its own writes.

**Fix.** It precedes the insert, and ignores the member that is being written.

**Cost.** None.

**Test.** `TestInvitationIsAcceptedBeforeFoldedIndexIsBuilt`.
