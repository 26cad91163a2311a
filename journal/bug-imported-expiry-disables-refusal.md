# An imported expiry made a listing skip later removed events

**Found by** an independent model-run test of moved logs. [The fix for expired events](bug-tenant-move-hides-expiry.md) caused it.

**How it showed.** A database that was restored without history refused a position. After the import of an older tenant export, whose last expired event was that position, the listing skipped two expired events without an error.

**Cause.** Under the floor of a restore or of joined erasures, `requireStoredAppend` takes any version of the position as proof that no later event is missing. The imported tombstone was such a version.

**Fix.** The import skips the expiry of an event that precedes such a floor, or the floor of an erasure, which can be joined later. A position without a version is refused there anyway.

**Rejected.** Ignoring a lone tombstone in the listing would refuse a consumer whose last event has expired and been trimmed since the restore.

**Cost.** Such a destination also refuses a consumer that is exactly at the skipped event, and its own tenant exports [lack that expiry](bug-tenant-move-hides-removal.md). Both were so before exports had expiries.

**Test.** `TestImportedExpiryKeepsRefusalOfRestoredDatabase` and `TestImportedExpiryKeepsRefusalAfterJoinOfErasureFloor` fail without the fix.
