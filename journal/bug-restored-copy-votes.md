# A stand-in node that was restored from a copy lost an acknowledged object

**Found by** an independent model-run test of the store stand-in. The second way was a documented limit.

**Symptom.** Nodes 0 and 1 acknowledged a PUT that node 2 missed. Node 0 was restored from a copy, and won an election with node 2. The object was gone, and could be created again.

**Causes.**
1. Node 1 saves a neighbor's sync count only with its own next sync. After its restart it no longer knew of node 0's last write.
2. If node 1 did not answer within a second, node 0 ran without its answer.

**Fix.** A replica exchanges no Raft message until every other node of its shard has answered. Each answer has that node's last log position.
The replica then supports no candidate, itself included, whose log is behind one of these positions.

**Test.** `TestRestoredCopyCannotOutvoteWitness`. Its case without an answer fails on the earlier code. Its other case fails with only the first half of the fix.

**Rejected.**
- Exact sync counts. The leader would have to sync before it sends an entry, and again after the acknowledgement: three syncs in sequence per PUT.
- A new member ID for a node whose log is behind. A leader that crashes before its own sync is behind too, and two new IDs end a shard for good.
- Recognizing a copy by inode numbers or file times. That misses a snapshot of a volume, and a log that has lost its end.

**Cost.** A node cannot tell a restart from a restore. If it restarts while another node is down, their shards stay unavailable until that one starts. Before, two of three nodes sufficed.

**Also changed.** The wait for the neighbors at start was 40 attempts, each of up to 1 s per silent neighbor. That may be the start of 45 s that was seen once. It now ends after 10 s.
