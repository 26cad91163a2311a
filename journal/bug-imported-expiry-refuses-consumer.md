# After an undone import, a consumer that has missed nothing is refused

**Found by** an independent model-run test of moved logs. [The fix for expired events](bug-tenant-move-hides-expiry.md) caused it.

**How it shows.** A consumer's last event has expired. Another database's export is imported by mistake with `--overwrite`, and `restore-parent` undoes that. The consumer then gets `ErrHistoryUnavailable`. No value is lost.

**Cause.** The import stores the other database's last expiry in the stream. A restore leaves expiries, and a listing takes that one for a missed event.

**Considered, and not built.**
- A deletion over the tombstone changes nothing, because a listing looks for an expiry in all versions.
- Skipping the expiries of streams that the destination already has would let consumers skip events after a move in two imports.
- Undoing the fix would bring back silent skips after every move, which is worse than this refusal.

**Test.** `TestRestoreUndoesImportedExpiry` is an expected failure.

## How it ended

Fixed in version 0.5. An imported gap has a key of its own, and a restore cancels it. See [the rule for positions](stream-positions.md).
