# When a listing may continue after an event

**Problem.** A consumer continues with `After`. If a later event was removed, it must get `ErrHistoryUnavailable`. Version 0.4 looked for evidence of a removal: an expiry's
tombstone, or an erasure's floor. Each export, restore or move that lost the evidence made the listing skip events silently, and each patch added a false refusal. Four known issues had that cause.

| Option | Verdict |
| --- | --- |
| A hidden key per stream with a monotonic `removed_through` position | The plan; rejected on paper. Version 0.4 neither writes nor hides it, so the old check would stay beside it, with a migration. Old exports and old erasures would still need another rule. A complete import of expired events would stay refused |
| The same, keyed by a digest in a namespace of its own | Rejected on paper. A poll would read a second partition, an erasure would leave a digest of every stream's name, and an export of a prefix could not select its keys |
| **Evidence of completeness** | Chosen. A position needs a stored version of its stream at or below it, and no gap above it |

The stored fact is the first position from which a stream is complete. An erasure destroys it, and so needs no record, name or digest. An old export lacks it. Either way the loss refuses a position.
The first prototype changed only the listing, and fixed three of the five tested routes of [a tenant's move](bug-tenant-move-hides-removal.md) without any change to tenant exports. It needs no format 3.

## The parts

- **A gap** is the tombstone of an expired append that no value follows. Trimming keeps the last one of a stream, or else its first deletion. Every export carries the last gap.
- **A marker** is the gap that an import writes, before its records. It has a key of its own, so it replaces no event, and `RestoreParent` cancels it with a deletion.
  An import also writes one where the destination has older versions than the export's start, or has erased a value that is later than the export.
- **A position acknowledges gaps.** An older export can return events below a gap. A consumer from before must be refused, and one that starts again must get across.
  The `Position` of such an event therefore ends with the commit timestamp of the gaps above it. Acknowledging the gap's *position* was a wrong guess: the returned events can expire again below it.

## What it costs

None of this was timed. A poll after an event that was appended to the same log reads one more entry of the same partial view, and no history. A first page of imported events now scans for gaps, as a continuation does.
A wholly deleted stream keeps one tombstone, and so its name, until it is erased.

## What remains

- A position is refused although nothing is missing if its event and all earlier ones were deleted, and a restore without history or a trim by version 0.4 has dropped the tombstones. Starting again repeats no event. Exporting those tombstones would make every export scan all history.
- A raw key cannot acknowledge a gap, so `After` at a raw append below one is always refused. `Start` and cursors work.
- An import cannot report the removal of events that the destination has never had, if its input has no trace of it. That is so for an input without a header, and for a raw export that lacks the whole stream.
- A tenant export of version 0.4 [may omit an expiry](bug-tenant-move-hides-removal.md#the-last-route), so its import refuses every earlier position.

## Three skips of the first version

| Skip | Fix | Rejected on paper |
| --- | --- | --- |
| An erasure deletes a stream, and refused positions only from its purge on. A consumer crossed the deleted events to a later append. A crashed erasure left that open until its job was resumed | The tombstones of an erasure's range deletion have a flag, and are gaps. A listing after a deleted event looks for them up to the next value | An early floor, which backups take for a finished purge. A marker per stream, for which the first batch would have to read all keys. A read of the unfinished jobs in each such listing |
| A second import of raw appends joined the stream across an erasure at the source | Every export with a header counts as complete only from its first version, as that of a tenant did. Earlier events in the destination get a marker | The floors of erasures, which a full export lacks |
| In the export of version 0.4 described above, a returned event vouched for all later positions | If an import has written the first version of a log's stream, a position needs a version of its own event | A flag in new exports, which was added later for the returned event itself |

An independent test found a fourth: a raw import returned early if its input had no record, and so dropped the gap of a wholly expired stream.
A fifth: an import of history rewrote an expired event and deleted it plainly, which ended the destination's own gap there. It now writes a marker in that case too.

A sixth, from another independent test: an export or backup, and so a standby's first copy, wrote the tombstone of an unfinished erasure as a plain deletion. A consumer on the copy skipped those events.
They are now exported as expired. A new `removal` value would have kept the true cause, but the copy may never finish the erasure, and trimming keeps only the gap of an expiry.
The first fix covered only exports with history. Without history, an earlier expired event vouched for the erased positions.
A seventh was on the primary: the check of a position ignored intents, so it saw an event whose committed expiry or erasure was not resolved yet, while the listing applied that removal. It now applies them too.

The second fix also refuses if the source has only deleted the earlier events, and the third if the position's own event was deleted before a move. `stream_gaps_test.go` has a test of each.
