# One start on another cluster's directory ended the healthy nodes of the stand-in

**Found by** an independent model-run test of the store stand-in.

**Symptom.** One node started on a directory of another cluster, and then on its own. Both other nodes exited as restored copies and took new member IDs, so no shard had a majority again.

**Cause.** The foreign answer cleared `isVerified`. When the neighbor returned, each node compared the neighbor's current sync count with its own count at start, which every write had exceeded.

**Fix.** A node makes that comparison only until it has first verified the neighbor. Until then it has sent that neighbor no sync count.

**Test.** `TestForeignDirectoryDoesNotHarmOtherNodes`.

**Cost.** None.
