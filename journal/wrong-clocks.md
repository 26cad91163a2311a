# Which of two clocks is wrong

The store's time used to replace any wall clock that differed by more than 2 s. With correct instances and a store 5 s ahead, two
instances then used estimates that were 480 ms apart, and a snapshot showed two owners. With a store 10 minutes behind, a value
with a `MaxAge` of 5 minutes expired as soon as the store was corrected.

| Option | Verdict |
| --- | --- |
| Always the wall clock | Not built. One instance that is years ahead damages the database for years |
| Always the earlier clock | Not built. A slow store shifts all timestamps, and a slow instance breaks the order |
| Refuse commits during a disagreement | Not built. A wrong store clock stops the fleet |
| Always the store's bounds, with commit wait | Not built. It adds a round trip to every commit, and still follows a wrong store |
| **A third source, and the earlier clock until there is one** | Chosen. It costs no request while the clocks agree |

| Third source | Covers |
| --- | --- |
| The monotonic clock since the last agreement | A step of either clock under a running instance |
| A reading in a head that is past the earlier clock | A new instance with a slow clock, or on a slow store |
| A reading that advances with the earlier clock | A new instance with a fast clock, or on a fast store |
| Reports of two machines with one offset | A fleet that starts on a wrong store |

Wrong guess: two reports are always a majority. Instances whose clocks agree write no report, so two fast machines would outvote 148
correct ones. That is why a running writer is looked for first. Processes of one machine share a boot ID, and count once.

A lone new instance on an idle database has two clocks and no third. It sees the same replies whether it is behind or the store is ahead, so
no rule can be right in both cases. The earlier clock leaves no lasting damage except early expiry, which its stored report prevents. A report
whose later time has still not come is ignored, so a clock that is years ahead does not stop retention.

## Clocks that are only slightly wrong

A wall clock within 2 s of the store's bounds counted as correct, and the bounds of one reply are 1 s wide. A writer that was 3 s slow therefore stored no report, and retention expired its commits
3 s early, in version 0.4 too. For a while the guarantees allowed that. `ComputeExpiryTime` also followed a verdict for the store's clock, so a wrong verdict shortened a record's or a lease's lifetime by the whole offset.

| Option | Verdict |
| --- | --- |
| Retention always waits 3 s longer | Not built. A slow first reply widens the bounds without limit, and tests on a directory would wait for nothing |
| Raise timestamps to the store's lower bound | Not built. A store that is 1 s ahead would break timestamp order |
| Report every lag behind the upper bound | Not built. On S3 each new process would write a report |
| **Report the lag beyond an allowance, which retention always subtracts: 2 s if the store's time is an estimate, and 0 if it is exact** | Chosen. Correct clocks cost no request |

`ComputeExpiryTime` now takes the later clock whatever the verdict, so a clock that is ahead lengthens the lifetime. The lag was checked only when a transaction began,
which [missed a step during it, and every bulk load](bug-unreported-clock-lag.md).
