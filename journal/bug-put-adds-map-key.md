# A put adds the default of an unknown map key

**Found by** an independent model-run test of unknown fields.

**How it showed.** A map's key type decodes unknown names as `viewer`. A put that changed only the title turned `{"owner":9}` into `{"owner":9,"viewer":9}`.

**Cause.** `mergeObjects` keeps the stored key as an unknown member, and writes the decoded one too. The final check passes, because both decode to one key.

**Fix.** The merge asks the key's Go type which key it writes for a stored one. A key that is only normalized, such as `" a"` or `"07"`, is renamed and keeps the unknown fields of its element. A put that writes the default of an unknown key is refused.

**Cost.** An older release cannot put such a record unless it removes the key, or the map already had the default.

**Test.** Six cases of `TestPutAddsNoMapKey` failed before the fix.
