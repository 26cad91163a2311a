# The ceiling of one partition

Figures are single runs in virtual time, with 6 peers on the standard profile. Computation and transfers take no virtual time, so they are upper bounds.

## The limit

A head keeps an entry until the flush that has stored it is installed. One flush runs at a time, so just before that the head holds the writes of two flushes.
Its ceiling is `size limit / (2 x flush time)`. One org's publish adds about 2 KB of entries.

| Step of a flush | Round trips |
| --- | --- |
| Load the uncached nodes that it rewrites | 0 to 2 |
| Reserve the new names with placeholders | 1, the slowest of 50 to 100 |
| Confirm that the trees are unchanged | 1 |
| Store the nodes, with 1 MiB outstanding | 2 to 4 |
| Wait for the head's PUT in flight, and install | 1.5 |

At 3,000 publishes per second a flush took 290 to 480 ms, moved 2 MB, and wrote 3 to 7 MB of nodes. A limit of 4 MiB then gives 2,900 publishes per second, as observed.

## Changes

| Change | Effect by itself |
| --- | --- |
| Requests of up to 16 KiB get 8 MiB instead of 4 | See below. A head is no larger than before at any load that it could take, and refuses its largest requests first |
| The requests of a revision share one sum of its buffers | Each request had summed all entries. That was 22% of all CPU time at 4,000 publishes per second with a time-ordered index, and is no longer among the 16 largest functions of one org's 4,500. At 2,400 per second the difference was below the noise of the machine |

| One org's publishes per second | 4 MiB | 8 MiB |
| --- | --- | --- |
| 2,400 for 8 s | p99 up to 450 ms in a second | Not run |
| 3,000 for 5 to 7 s | Two of three runs reached a p99 of 2.5 s or more | Not run |
| 4,000 for 8 s | Stopped after 170 s of CPU time | None failed, and p99 up to 358 ms from the second second |
| 4,500 for 3 s | Not run | None failed, and p99 up to 395 ms |
| 5,000 and 6,000 for 7 s | Not run | Collapse after 3 s. 2.5% and 4% failed |

The target of 6,000 is not met. At 5,000 the intake fell while the head was below its limit. The probable cause is the owner's limit of 2,048 running calls, which a delay of 0.4 s fills.

## Options that were not built

| Option | Estimate |
| --- | --- |
| Reserve the next flush's names during this one, so that the claiming PUT is the confirmation | 130 of 350 ms, or 1.6 times the ceiling with a smaller head. Sweeps must then spare names from before the claim |
| Start the next flush when the nodes are stored, before they are installed | 13%. An entry still stays for a whole flush and one interval |
| More than 1 MiB of outstanding node PUTs | 100 ms. That limit [ended a collapse](peer-full-load.md) of real storage nodes |
| Store the values of many transactions in one object outside the head | It halves the bytes of a publish. It needs a new format, and a way to erase one value of such an object |
| Split the tenant | [No gain](layout-by-bytes.md#what-failed) if its bytes go to one ascending range. A tenant with random keys is split |

## The next limits

- An owner encodes, hashes and decodes a head of 3 to 5 MB twenty times per second. On real machines that binds before the size limit.
- The reply to a Prewrite has all intents between its first and last key. With a unique index and a time-ordered one in one head, those replies took a quarter of all CPU time.
- Statuses, results and intents are lists with linear searches. At 4,000 requests per second they have 1,000 to 5,000 items, and the searches took 12% of all CPU time.
