# Stalled GETs blocked the reads of all other nodes

**Found by** a model-run review of [the budget for node fetches](bug-node-fetches-unbounded.md).

**Symptom.** While the store withheld the replies for 120 MiB of leaves, a read of another leaf timed out without sending its GET.

**Cause.** A fetch held its share of the 96 MiB until its caller's context ended.

**Fix.** It returns its share after 2 s, or proportionally later on a store whose measured round trip is long.

**Rejected.** A limit per partition, because one stalled server has the objects of many.

**Test.** `TestStalledNodeFetchesDoNotBlockOtherReads` fails without the fix.

**Cost.** During a stall, the requested bytes can grow by 96 MiB every 2 s. A read still waits 2 s for each 96 MiB of stalled fetches that are ahead of it.
