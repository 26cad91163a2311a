# A standby never splits, so its lag grows without bound

**Found by** an independent model-run test of standbys, with separate processes and no fault.

**Symptom.** A standby that was created before its primary had split kept its one partition. At 400 commits per second of 6 KB, its lag was 11 s after 30 s, and 35 to 45 s after two minutes.

**Cause.** Only Prewrites and Commits count toward a split. One head takes one request of copies at a time, and then needs a flush.

| Option | Verdict |
| --- | --- |
| Count copies in the head's window, and let package layout decide | Not built. It samples the buffers, and a request of copies is a narrow slice of the keys. The next window then confirms no proposal. Its merges weigh divided transactions, which a standby does not have |
| Split a full head evenly among the waiting versions | Not built. Ascending keys and imports would leave a partition for each MiB |
| Mirror every split and merge of the primary | Not built. A start key can be used only once, so a mirror and a reader's merge would alternate. A paused replicator could also store a start key that both databases had erased |
| **Split a busy head where the primary has a boundary, at a prefix of a waiting key** | Chosen |

**Fix.** Before a block is copied, each head is split at the primary's boundaries, as far as every piece gets one flush of that block. The pieces become coarse where the primary's are.
The split is planned from a revision that still lacks those versions. Any erasure of the keys is therefore later, and treats the start keys as it does in a primary.

**Result.** In one run of the same load, the lag was 1.0 to 2.1 s in eight samples. The standby ended with 124 partitions, and the primary with 190.

**Cost and limits.** A pass takes one PUT for each head that it changes, so more heads cost more. A range with under 48 KiB per pass keeps its partitions until a promotion brings it transactions.
A standby merges only empty partitions and those with erased start keys. It does not follow the primary's merges for cost.

**Tests.** `TestStandbySplitsBusyHeadsAtBoundariesOfItsPrimary`. `TestCopies` now merges random heads of its standbys, and requires that their replicators split some.
