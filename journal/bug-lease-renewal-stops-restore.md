# The renewal of a lease stopped a tenant's restore

**Found by** the simulation.

**Cause.** A restore or an import rewrites the records of a lease table in the group, like any others. A renewal after the cutoff is a later commit, so the job stopped with `ErrParentChanged`.

These fixes were compared by reasoning:

| Option | Verdict |
| --- | --- |
| Skip a later commit whose value looks like a lease | A user's record can have that shape, and a release has no value |
| Log each renewal as transparent, as the expiry does | Every renewal would read the partition of the jobs, and the job would undo a confirmed renewal |
| Exclude the lease tables that the process has declared | The command line has none, so its repetition would be another job |
| Mark lease tables in the catalog, and leave them out | The mark can appear during a job, whose runners would then differ. A restore would also stop ending leases |
| **Mark them, and keep each of their records that has a later commit** | Chosen |

An acquisition and a release write both records of a lease, so the job keeps both, as if it had come first. After a renewal it still restores the acquisition, and the holder gets `ErrLeaseLost`, as it would without that renewal.
A renewal's record may then stay without an acquisition. Nothing reads it, and the next lease replaces it.

**What stays.** Version 0.5 drops the mark when it changes the catalog, and an instance restores it once it has read that catalog. A full catalog has no room for it. The job's report counts a kept record as changed.

**Cost.** The first write of an existing lease table commits the catalog.

**Tests.** `TestRestoreCompletesBesideRenewalOfLease` was the expected failure. `TestImportKeepsLeaseThatIsAcquiredDuringIt` covers an acquisition.
