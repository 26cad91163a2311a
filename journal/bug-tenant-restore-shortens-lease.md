# A tenant's restore shortened a live lease

**Found by** a model's reading of the code, and reproduced by the test below.

**How it showed.** After a restore or an import, a lease that was older than the restored state kept its token, and a second holder acquired the key at once, an hour before its `ExpiresAt`.

**Cause.** The job left the unchanged record of the acquisition, and replaced that of the renewal with its earlier value.

**Fix.** A job never replaces a renewal with one that ends earlier. It still inserts and deletes them with their leases.

**Wrong guess.** That the stored renewal is always the later one. An independent test imported a tenant twice, and the destination kept the first, expired renewal (`TestSecondImportExtendsLease`).

**Not built.** A job still ends a lease that the restored state lacks, as an erasure does, and `CheckLease` then fails. Keeping that key unavailable until `ExpiresAt` needs the duration in each renewal, and would block a key whose holder can no longer release it.

**Cost.** None. The job's report counts the kept record as changed.

**Test.** `TestTenantJobDoesNotShortenLease` fails without the fix.

## What is open

The rule needs the catalog's mark of a lease table, which an import does not set. An independent test imported a newer and then an older export into a new database, and a contender acquired the key 20 s early.
No fix was tried. The export could carry the mark, as it carries the decoders of indexes. `TestImportDoesNotShortenLeaseOfImportedTable` is expected to fail.

## A related lead, refuted

`writeRenewal` takes `min_expires_at` from the instance's time and not from the store's. That is [deliberate](bug-lease-passes-before-expires-at.md): the store's time is known only to a second.
If the two disagree, the instance's time is the one that a third clock confirms, or else the earlier, and `TestNoHolderPrecedesExpiresAt` covers either clock at an offset of an hour.
