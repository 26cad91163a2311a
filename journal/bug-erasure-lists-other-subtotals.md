# An erasure stored the erased values of other records again

**Found by** `TestLifecycle` seed 7, which failed once with two erased values in the `Purges` of a head. It had no trace, and 70 replays passed.

**How it showed.** An erasure had returned, and the head of an aggregate held its values. They stayed until that head had finished the purge of another erasure: for good in an idle head, if that process died.

**Cause.** In a restored or loaded database, the erasure of a record that an earlier erasure may have touched cannot rely on its manifests. A joined floor counts as such an erasure, and the simulation loads its database.
The erasure then listed the key of every subtotal of the table in its purge, because a subtotal names no record. Those keys have the values of all tenants, and it could store them after their own erasure had ended.

**Method.** A temporary check reported each stored head whose purges had a value after its erasure had purged the indexes. It matched in 10 of 254 seeds, always in a list of subtotals. After the fix it matched in none of 300, which include those.

**Wrong guesses.** A late request of a killed call, the cursor of a trim, a frozen head and the bounds of a start key. Each is removed or refused.

**Fix.** That erasure purges the whole range of each aggregate, which removes the same versions and names no key.

**Cost.** None. The erasure no longer reads the subtotals itself.

**Second fix.** Such an erasure scans every index of its table, and ends the history of the aggregates for all tenants. After 256 erased ranges in one partition, that was every erasure among their keys in a bulk-loaded database too.
A joined floor now counts only if its filter matches the parent, and as later than a bulk load. Both cases of `TestErasureUnderJoinedFloorKeepsEarlierTotalOfOtherParent` fail without that.

**What remains.** In a restored database, a parent that matches the filter still has both costs. A second call of the same job that is paused beyond its end lists the job's own keys again, until a head has finished that purge.

**Test.** `TestErasureListsNoSubtotalOfOtherRecord` fails without the fix.
