# The renewal of a lease stops a tenant's restore

**Open.** Found by the simulation. A restore or an import rewrites the records of a lease table in the group, like any others. A renewal after the cutoff is a later commit, so the job
stops with `ErrParentChanged`. Nothing is lost: cancel it, and start a new one that has the table in `Exclude`.

These fixes were compared by reasoning, and none was built:

| Option | Obstacle |
| --- | --- |
| Skip a later commit whose value looks like a lease | A user's record can have that shape, and a release has no value |
| Log each renewal as transparent, as the expiry does | Every renewal would read the partition of the jobs, and the job would undo a confirmed renewal |
| Exclude the lease tables that the process has declared | The command line has none, so its repetition would be another job |
| Mark lease tables in the catalog, and leave them out | This is the right one. Existing tables need their first writer to add the mark, and version 0.5 must not drop it |

**Test.** `TestRestoreCompletesBesideRenewalOfLease` is expected to fail.
