# An email with İ and its lower case were both accepted

**Found by** a model-run test of fleetapi in version 0.5.

**Symptom.** `İpek@example.com` and its Unicode lower case, `i` with U+0307, both got 201.

**Cause.** `table.FoldCase` maps `İ` to a plain `i`, and keeps a combining dot.

**Fix.** The service stores each `i` with a combining dot as `İ`. For addresses that were stored earlier, a write or lookup also tries the spelling with combining dots.

**Rejected.** A new version of the transform would change the definition of every application's index. Checking all spellings without changing the address takes 2^n lookups.

**Cost.** Such an address is returned with `İ`, and takes up to two more lookups. An earlier address that mixes both spellings is found only as it was written.

**Test.** `TestEmailWithDottedIIsUniqueInAnyCase`.
