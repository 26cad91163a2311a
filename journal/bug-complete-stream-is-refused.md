# `After` is refused although no event is missing

**Found by** model-run tests of tenant moves and of copies. It is open.

**Symptom.** A consumer gets `ErrHistoryUnavailable` for a position after which nothing was removed. That can follow a tenant's move, a restore without history,
an export by version 0.4, or a raw append below a gap. It also follows a tenant import into a database that was loaded from an export taken after the tenant's erasure.

**Cause.** A stream stores where events are known to be missing, and not that one event directly follows another. Where the evidence is gone, a listing must assume a gap.

**Tried.** For the last case, [the export carried the missing timestamp](bug-copy-hides-erased-events.md), which made the file depend on the partitions. Backups and standbys carry it.
The other cases were not attempted. They need each event to name its predecessor, which would make appends conflict.

**Test.** `TestImportIntoCopyMarksErasedEvents/import` is expected to fail.
