# A dead leader's uncommitted entry blocked every election of the stand-in

**Found by** a model-run test of three nodes.

**Symptom.** Two nodes had every acknowledged write and the answers of both neighbors. Their shard answered 500 until the third returned.

**Cause.** A starting node supports no candidate behind the log of a neighbor's first answer. That log ended with an entry that only the leader had, and the leader then failed.

**Fix.** An answer omits the final entries that the answering process has created as a leader. It got every acknowledgement of those with a sync count, which exposes a node that has forgotten one.

That argument has a gap: the acknowledgement of a killed process can wait in the leader's socket until after the answer, and then commit an entry that the restored node lacks.
So an answer gives each new process an epoch, and messages with another epoch are dropped. The same rule drops a late vote.

**Tests.** `TestWitnessReportsOwnEntriesOnlyAfterRestart` and `TestMessageOfEarlierProcessIsDropped` each fail without their half.

**Rejected.** Reporting the commit index instead. It is saved only with the next write, and a follower learns it after the client has its reply.

**Cost.** Two more numbers per Raft message. After a node's restart, its neighbors' messages are dropped until their next poll, at most 250 ms later.

## What cannot be fixed

The manual said that any one node may fail, and also that a starting node waits for both others. A restart beside a node that is down is a second fault, and the wait is necessary. Compare two histories:

1. Node 2 fails, and node 1 restarts.
2. Node 2 loses its link to node 0, and node 1's disk is copied. Nodes 1 and 2 acknowledge a write. Node 2 fails, and node 1 starts on the copy.

Nodes 0 and 1 can have the same state and messages in both. If they answer in the first, they lose a write in the second.

Likewise, if a witness that has itself restarted, or was a follower, reports an entry that nobody else has and then fails, the entry may have been acknowledged. Its shard waits for that witness.
Telling those cases apart would take [more syncs in each PUT](bug-restored-copy-votes.md). The manual now states both conditions.
