# A tenant's restore shortened a live lease

**Found by** a model's reading of the code, and reproduced by the test below.

**How it showed.** After a restore or an import, a lease that was older than the restored state kept its token, and a second holder acquired the key at once, an hour before its `ExpiresAt`.

**Cause.** The job left the unchanged record of the acquisition, and replaced that of the renewal with its earlier value.

**Fix.** A job never replaces a renewal with one that ends earlier. It still inserts and deletes them with their leases.

**Wrong guess.** That the stored renewal is always the later one. An independent test imported a tenant twice, and the destination kept the first, expired renewal (`TestSecondImportExtendsLease`).

**Test.** `TestTenantJobDoesNotShortenLease` fails without the fix.

## One rule for every change of a lease

The first fix left four ways to acquire a key early. An independent test found the first, the manual stated the second, and reading the code gave the others.

| Case | Early by, in its test |
| --- | --- |
| An older export replaces a newer one, in a table that only imports have written, so the catalog lacks its mark | 1 h |
| The earlier state lacks the lease, and the job deletes it | 10 min |
| The earlier state has a shorter duration. `RunWithLease` measures that, whatever the renewal says | 10 min |
| A cancellation deletes an imported acquisition that has been renewed since | 10 min |

**Fix.** While the stored renewal has not expired, a job lowers neither the duration nor the end of a lease: `keepLiveLeases` writes the stored value again instead. That gives an acquisition a new token,
so its holder is fenced as before. The job reads the renewal in its batch, and uses the clock of a contender. An export carries the mark, and the import records it.

| Option, compared by reasoning | Why not |
| --- | --- |
| Leave a live lease unchanged | Its holder would go on with what it knows of the replaced state. `TestRestoreAndErasureOfTenantReviveNoLease` requires the loss |
| Delete the acquisition, and let contenders wait for the renewal | Each renewal would need the duration, and version 0.5 would not wait |
| Never delete a lease, which needs no clock | Every expired lease would outlast a restore |
| Let a cancellation keep every live lease | A canceled import would leave records, and the next one would get `ErrKeyExists`. It keeps only those with a later renewal |
| Recognize a lease by the shape of its records | A user's table can have that shape, and would silently not be restored |

An erasure or a deletion of the tenant still frees its keys at once: it is the caller's explicit release, and an erasure may keep no key.

**Cost.** After a restore the key has no holder for up to one duration, unless a caller releases the result of `GetLease`. A batch that would shorten a lease reads its renewal. The report counts a kept record as changed or deleted.

**Tests.** `TestTenantJobKeepsKeyOfEndedLeaseUnavailable`, `TestCancellationRemovesImportedLeaseUnlessRenewed`, `TestImportMarksExistingLeaseTable` and `TestImportDoesNotShortenLeaseOfImportedTable` fail without the fix.
`TestRestoreCompletesBesideRenewalOfLease` had required the early acquisition, and now requires the wait.

## What is open

Version 0.5 stores the mark nowhere, and drops it when it changes the catalog. Until this version acquires or renews a lease of that table, or imports an export with the mark, nothing but its shape tells it from another table.
Before finalization a running instance checks the catalog once a minute, so an earlier renewal does not restore the mark. An independent test found that.
The case without any mark in `TestImportDoesNotShortenLeaseOfImportedTable` is expected to fail.

## A related lead, refuted

`writeRenewal` takes `min_expires_at` from the instance's time and not from the store's. That is [deliberate](bug-lease-passes-before-expires-at.md): the store's time is known only to a second.
If the two disagree, the instance's time is the one that a third clock confirms, or else the earlier, and `TestNoHolderPrecedesExpiresAt` covers either clock at an offset of an hour.
