# A stand-in node with a damaged directory served partial data

**Found by** an independent model-run test of the store stand-in.

**Symptom.** One node restarted with a flipped bit in its Pebble `MANIFEST`. It led its shard, reported committed keys as absent, and let slugs commit twice. A missing marker file did the same.

**Cause.** Pebble takes an invalid `MANIFEST` record for the end of the file, and a missing marker for a new database. It forgets table files, and still replays the newest write-ahead log.
That log has the current applied index and sync count, so neither Raft nor the neighbors saw a loss.

**Fix.** Every batch sets a key with its sequence number and deletes that of its predecessor; the first key stays. A lost range of batches leaves a third key, or removes the first, and the node refuses to start.
A directory of an earlier release has no such keys. At its first start, the node compares the objects with the count and size in the applied state, and refuses records without an identity.
The earlier release ignores the keys. A loss of the last batches is [a restored copy](bug-restored-copy-votes.md).

**Test.** `TestDamagedDirectoryIsRefusedOrComplete`, with and without sequence numbers.

**Rejected.** Comparing the count and size at every start reads every object's record, and misses a lost overwrite of equal size, a lost vote and a lost log entry.

**Cost.** Two small records per batch, and the batches of a node commit under one mutex. Syncs are outside it. The effect on throughput was not measured.
