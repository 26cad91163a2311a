# The documented limits beside another writer

One store-only process under `GOMEMLIMIT=256MiB`, on the store stand-in, while another put a neighboring key three times a second. One run each, on a busy machine. No call of the other writer failed or took over 5 s.

| Call | Seconds | Peak MiB | At ten times the size |
| --- | --- | --- | --- |
| 4,096 keys of 1,024 bytes, 16 MB in all | 1.0 | 142 | `ErrTooLarge` after 0.5 s |
| 16 values of 1 MiB | 0.5 | 105 | `ErrTooLarge` after 0.4 s |
| 4,000 external values | 1.7 | 95 | |
| 32,767 reads with 10 MB of bounds | 1.3 | 105 | `ErrTooLarge` after 6.5 s and 337 MiB. A closure without writes may read that much, so the refusal follows it |
| 64 range deletions | 1.0 | 58 | |
| A page of 10,000 values of 4 KB, from the cache | 0.1 | 171 | |
| 4,096 concurrent transactions | 0.6 | 138 | |
| Three puts of a record with 4,095 index entries | 2.0 | 50 | |
| 100,000 adds to one key | 1.3 | 171 | [An unknown outcome after 30 s](bug-repeated-adds-exceed-no-limit.md), which is fixed |
| An ordered feed of a range deletion of 60,000 keys | 0.2 | 118 | 14.5 s, and now 1.4. Each cursor sorted all later keys, which `TestFrontierInsideLargeTransactionCollectsOnlyNextKey` detects: 40 allocations against 18 |

The feed sorted all buffered changes for the cursor of each batch of 250. Those of a large transaction are in key order already, so it now takes only the first.
