# Retention overtook a running feed whose consumer was busy

**Found by** an independent model-run test of feeds and retention.

**Symptom.** A loop body spent 16 minutes on one batch. Retention removed the undelivered changes, and the feed ended with `ErrHistoryUnavailable`.

**Cause.** Only the consumer's goroutine renewed the protection, which lasts 15 minutes.

**Fix.** A goroutine repeats the feed's last protection request each minute in which the consumer's goroutine has planned no other. It ends with the feed or the instance.
It computes no timestamp, because the frontier belongs to the consumer's goroutine and is already past the batch in progress. The last request also covers the cursor before that batch.

**Test.** `TestFeedKeepsProtectionWhileConsumerIsBlocked` failed before the fix.

**Cost.** One goroutine per feed. A blocked feed sends one GET per minute, and a PUT about every 4 minutes. An iterator that is neither stopped nor cancelled now delays removals, by 24 hours at most.
