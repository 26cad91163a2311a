# Joined floors lost their erasures

**Found by** an independent model-run test of removals, and the consumer's case by one of the clients.

**Symptom.** With more than 256 erased ranges in a partition, a later backup restored some of the erased values. Consumers of those streams got no `ErrHistoryUnavailable`.

**Cause.** A joined floor covers keys that were not erased, so it has `RemovalTrimmed`. The restore and the check of a consumer's position looked only at `RemovalErased`.

**Fix.** An increment with history replaces all keys under a joined floor, whatever its timestamp, because a further erasure need not change the floor. A restore without history stores no tombstone.
A consumer under such a floor is refused unless its own event is stored.

**Tests.** `TestIncrementPassesOnErasuresWhoseFloorsAreJoined` and `TestOnlyConsumersOfErasedStreamsAreRefusedUnderJoinedFloors` fail without the fix.

**Rejected.** Dropping in every restore would lose the history of other tenants. A log of erased ranges would keep their bounds after a wider erasure.

**Cost.** Every increment with history repeats the keys under joined floors. If an earlier release has written the last increment, the restore cannot tell the erased keys from their neighbours. It drops
the ended versions of both, and reads report the gap. One more backup with version 0.4 avoids that.
