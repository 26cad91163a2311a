# A rollback of fleetapi to version 0.2 can give one slug to two orgs

**Ended by format 3.** An independent model-run test of the clients found it.

**How it shows.** After a rollback to ab1da0b, every publish fails with an error that suggests dropping an index. After that drop, a second org gets a slug that a later release has given.
Version 0.4 then could not start again. It could not start on a read-only database either.

**Cause.** Later releases keep slugs in `org/slugs`, which ab1da0b does not read. An index on its table `slugs` makes its claims fail, and any index can be dropped.

**Why no fix was found.** A claim of ab1da0b depends on only two things that differ from one of fa7faaa: the record whose key is the slug, and the catalog's entry of that table.

| Attempt | Result |
| --- | --- |
| Copy each claim to the old table | It prevented the duplicate. But the copy's key is the slug, outside the org's group, so it outlived the erasure of the org. Not kept |
| Register the old table with another key type | It works only if ab1da0b has never claimed a slug, so not after an upgrade from it |
| Move the old slugs, drop their table, and register it anew | Rejected: between the last two steps, a running instance of ab1da0b registers an empty table and admits every duplicate |
| An index name that no command can pass | Names must be printable |

**What was fixed.** `serve` builds a dropped fence again. On a read-only database it starts without one, and the first claim builds it. The index's name, which the error shows, says not to drop it.

**Tests.** `TestUpgradeFencesSlugsAgainAfterRollback` and `TestFirstUseOfReadOnlyDatabase`. The binaries of ab1da0b and version 0.4 showed both failed starts before, and neither afterwards.
`TestSecondReleaseClaimsNoSlugAgainWithoutFence` is an expected failure.

**Cost.** While the database refuses the fence, `serve` starts only after five tries of it.

**How it ended.** Version 0.2 is no longer a supported rollback target, and finalization fences it in the library, where no command can undo that. fleetapi's own fence and
its tests are deleted. It still reads the old table of slugs. `TestFleetRollsForwardAndBackAndFinalizes` checks the library's fence with real processes.
