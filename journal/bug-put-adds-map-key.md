# A put adds the default of an unknown map key

**Found by** an independent model-run test of unknown fields.

**How it showed.** A map's key type decodes unknown names as `viewer`. A put that changed only the title turned `{"owner":9}` into `{"owner":9,"viewer":9}`.

**Cause.** `mergeObjects` keeps the stored key as an unknown member, and writes the decoded one too. The final check passes, because both decode to one key.

**Fix.** The merge asks the key's Go type which key it writes for a stored one. A key that is only normalized, such as `" a"` or `"07"`, is renamed and keeps the unknown fields of its element. A put that writes the default of an unknown key is refused.

**Wrong guess.** The first fix renamed every key that it could not prove unknown, and an independent test lost `v1.2.3` to `v1.2`. It also accepted an unknown key beside the default, although the later of the two wins in decoding. Such a map now stays as stored, and a change of it is refused. So is the removal of the default beside an unknown key, which removed both.

**Cost.** An older release cannot put such a record unless it removes the key, or the default has its own element and wins. A map with a key that its type rewrites beyond notation cannot be changed without `ReplaceRecord`.

**Test.** Ten cases of `TestPutAddsNoMapKey` failed before the fix.
