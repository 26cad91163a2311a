# fleetapi forgot every slug of version 0.2

**Found by** an independent model-run test of the clients.

**Symptom.** After the upgrade, `production` gave 404, and another org claimed it.

**Cause.** Commit 28cde11 moved the slugs into the group of their org, without a migration.

**Fix.** Before it serves, an instance adds an index to the old table, which makes the claims of older instances fail. If that table has slugs, each claim
also reads it, and a lookup falls back on it. Of two orgs that already hold one slug, the one that fa7faaa has admitted keeps it.

**Failed attempt.** The first fix moved the slugs into their orgs. An independent model-run test found that a tenant restore to an earlier time then freed them,
that older instances answered 404 for them, and that a database without the old table was not fenced.

**Rejected.** Writing both tables. The old one is outside the group, so deleting or erasing an org would leave its slugs.

A rollback can [drop that index](bug-rollback-duplicates-slug.md).

**Test.** `TestSlugsOfSecondReleaseKeepTheirOwner` failed without the fix.

**Cost.** The first start builds an index of the old slugs, and each claim in such a database has one read. Instances of version 0.2 cannot publish from then on.
