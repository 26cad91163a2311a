# An ordered feed without changes delayed retention

**Found by** an independent model-run reading of the feed's code.

**Symptom.** An ordered feed followed two partitions. One was idle, and the other had only commits of other keys under the same policy. After 30 minutes, a `HistoryAge` of one minute had removed nothing.
By the code, that lasted 24 hours, after which the feed's last cursor got `ErrHistoryUnavailable`.

**Cause.** An ordered cursor is the checkpoint, which the idle partition held back. Only a selected change caused a checkpoint. The feed protected its old cursor in the busy partition.

**Fix.** After 3 minutes without a batch, an ordered feed plans a checkpoint at the highest timestamp that it has scanned.
Protecting the scanned position instead would have freed retention, but would have invalidated the consumer's cursor.

**Test.** `TestOrderedFeedWithoutChangesDoesNotStopRetention` failed before the fix.

**Cost.** While only other keys of its partitions change, an ordered feed sends a PUT to each idle partition and delivers an empty batch every 3 minutes.
