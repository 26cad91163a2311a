# fleetapi forgot every slug of the second release

**Found by** an independent model-run test of the clients.

**Symptom.** After the upgrade, `production` gave 404, and another org claimed it.

**Cause.** Commit 28cde11 moved the slugs into the group of their org, without a migration.

**Fix.** Before it serves, an instance adds an index to the old table, which makes the claims of older instances fail. It then moves each slug in one transaction.
A slug that was claimed twice stays in the old table, and is logged at each start. A database that never had the old table does not refuse a later instance of the second release.

**Rejected.** Writing both tables. The old one is outside the group, so deleting or erasing an org would leave its slugs.

**Test.** `TestSlugsOfSecondReleaseKeepTheirOwner` failed without the migration.

**Cost.** The first start takes one transaction per slug. Instances of the second release cannot publish from then on.
