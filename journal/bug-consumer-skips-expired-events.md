# A consumer skipped expired events without an error

**Found by** independent model-run tests of backups and of removals.

**Symptom.** A listing with `After` returned no error although later events had expired, if it had an `End`, or if the database was restored without history.

**Cause.** The check looks for the tombstone of an expired event. Trimming keeps only the last one of a stream, which may be beyond `End`, and a backup without history has none.

**Fix.** Below a trimmed floor, the search continues to the end of the stream. Below the floor of a restore, the listing is refused unless the consumer's own event is stored: events expire oldest first.
That needs nothing new in a backup, so it also protects databases that were restored earlier.

**Tests.** `TestConsumerLearnsOfExpiredEventsWithAnEndAndAfterRestore` fails without the fix, in both modes.

**Cost.** A consumer whose own event has expired can be refused although it has missed nothing. A listing after an event from before the restore takes one more read.
