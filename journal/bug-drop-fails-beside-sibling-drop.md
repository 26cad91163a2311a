# A drop failed beside the drop of another table of its group

**Found by** an independent model-run test of reads, on real processes.

**Symptom.** Eight processes each dropped one table of a group, 1 s apart. The values had 6 KB. Four to six drops failed with the retryable error
"a value was replaced and erased during the read".

**Cause.** A drop finds its table in each parent by seeking the first key of every collection. It needs only the keys, but each seek also loaded
the external value, which the other drop could erase in between.

**Fix.** The seek sets `OmitsValues`. The searches for logs and counters share it. `HasCollections` had the same mistake. Nothing else was tried.
All eight drops of the reproduction now succeed.

**Cost.** None. A seek that finds an external value sends one GET less.

**Test.** `TestDropSucceedsBesideSiblingDrop` stalls one drop at each of its requests, and runs the other meanwhile.
