# fleetapi accepted one address in two letter cases

**Found by** an independent model-run test of the clients.

**Symptom.** `νικος@` and `ΝΙΚΟΣ@`, or `yılmaz@` and `YILMAZ@`, both got 201.

**Cause.** The unique index used `strings.ToLower`, which keeps apart two lower-case letters with one upper case.

**Fix.** A second unique index, `folded-email`, has the case folding of the upper case. An existing database gets it by a staged rollout.

Until that index is built, a write searches the old index for each spelling of the address, in its transaction. It follows only the letters with which a stored address continues,
so it takes about one range read per `i` or `s`. `TestEmailsAreUniqueBeforeFoldedIndexIsBuilt` failed before that. Instances of earlier releases still admit duplicates.

**Rejected.** Changing the function of the existing index, which would no longer match its stored entries. Case folding alone, which keeps `ı` and `I` apart.

**Test.** `TestEmailsAreUniqueAcrossUnicodeLetterCase` failed before the fix.

**Cost.** A member has one more index entry. A rollback to fa7faaa must drop that index. `ledger table import-parent` cannot compute it, so it refuses members that were exported without it.
