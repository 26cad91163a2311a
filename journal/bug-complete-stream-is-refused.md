# `After` is refused although no event is missing

**Found by** model-run tests of tenant moves and of copies. It is open.

**Symptom.** A consumer gets `ErrHistoryUnavailable` for a position after which nothing was removed. That can follow a tenant's move, a restore without history,
an export by version 0.4, or a raw append below a gap. It also follows a tenant import into a database that was loaded from an export taken after the tenant's erasure.

**Cause.** A stream stores where events are known to be missing, and not that one event directly follows another. Where the evidence is gone, a listing must assume a gap.

**Tried.** For the last case, [the export carried the missing timestamp](bug-copy-hides-erased-events.md), which made the file depend on the partitions. Backups and standbys carry it.
The other cases were not attempted. They need each event to name its predecessor, which would make appends conflict.

**Built, and not adopted.** The floor of an erasure stored the highest timestamp in a key of the appends that it had removed. That does not depend on the partitions, and another tenant's erasure does not raise it.
With it the expected failure passed, and so did all other tests of `admin`, `internal/format/head` and `internal/transfer`. No simulation has run on it, and a wrong bound would let a consumer skip events.
It adds a field to the floors of format 4, and one to their lines in an export. Earlier releases refuse unknown fields, so that one needs another encoding.
The commit "Try a bound of the erased positions in each floor" has the code. It does not address a restore without history, a tenant's move or an export by version 0.4.

**Test.** `TestImportIntoCopyMarksErasedEvents/import` is expected to fail.
