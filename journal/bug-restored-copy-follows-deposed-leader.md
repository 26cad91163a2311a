# A restored stand-in node formed a majority with a deposed leader

**Found by** a model-run test of five nodes, with one restored disk.

**Symptom.** An acknowledged object got 404, and a second creation got 200.

**Cause.** A node had one sync count for all its shards. The restored node ran the shards whose other nodes had answered, which raised that count.
After its next restart, the only witness of the lost write compared its record with the raised count, and noticed nothing.

**Fix.** Each replica has its own count. It exchanges nothing, not even a snapshot, before both other nodes of its shard have answered, so its count cannot rise unchecked.

**Test.** `TestSyncsOfOneShardDoNotHideLossInAnother` fails if a sync raises the counts of all shards.

**Rejected.** Storing, per neighbor, the count at the last start that it has not verified. That needs a durable write before the first message to each neighbor, and another before the first sync.

**Cost.** The record of each sync has up to nine counts instead of five, apart from replaced members. The counts of version 0.5 are ignored, and its nodes cannot run beside these.
