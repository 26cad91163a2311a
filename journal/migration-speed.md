# Migration speed

Problem: typed loads ran at 3,500-9,900 records/s, an index of a million records took about 550 s, and a page of 1,000 parents 12 s or more.
[The manual](../docs/benchmarks/task-costs.md#migration) has the current figures.

## Bulk load

The import sorted runs in memory only, so the load got a real external merge sort, which the import now shares. Entries are computed while staging, and
one more merge checks uniqueness first: without DELETE, a duplicate that is found late would leave garbage. That pass also gives the digest for resuming.

| Step, 1 million records, single runs on a busy machine | Records/s | CPU |
| --- | --- | --- |
| First version | 54,000 | 41 s |
| Name nodes by their uncompressed payload; 170 PUTs in flight instead of 128 | 69,000 | 29 s |
| Sort a record with its manifest; stage from 4 goroutines | 78,000 | 30 s |

From one goroutine, the final load does 67,000 records/s with 52 MiB of live heap, and from four 83,000 with 89 MiB.
The heap seemed to grow to 2.7 GB at 10 million records. That was the memory store, which kept the spare capacity of each body.
A load into a live database was not built: it needs either the transactions below, or trees that are attached behind feeds and snapshots.

## Pages across parents

Only partitions were read in parallel, so 1,000 parents in one ran into the 30 s timeout. A filtered scan would record the other tables of each parent as read, and
conflict with their writers. The listing keeps its two seeks per parent, and cuts its range at the starts of leaves: 1.1 s. With a partition per parent, validating
each head's reads together took `LoadRange` from 2.5 to 2.1 s. At 10,000 partitions it times out: a session searches its heads linearly, which was 20 s of the profile.

## Index build

Virtual time, standard profile, a unique index beside 20 updates/s, one run each. CPU time is from a busy machine.

| Variant, with overlapping pages and range reads | Records | Time | GETs, PUTs in thousands | CPU |
| --- | --- | --- | --- | --- |
| One coarse partition, parents listed in sequence | 300,000 | 77 s | 26, 17 | 33 s |
| The same, listed in parallel | 300,000 | 28 s | 11, 10 | 36 s |
| 8 coarse partitions | 300,000 | 20 s | 26, 12 | 63 s |
| 32 fine partitions | 300,000 | 24 s | 42, 23 | 59 s |
| 4 coarse partitions, 48 transactions at once instead of 16 | 300,000 | 20 s | 20, 11 | 112 s |
| 16 fine partitions | 1 million | 54 s | 357, 97 | 317 s |
| 8 coarse partitions, and a coarse table | 1 million | 53 s | 103, 32 | 153 s |
| Chosen: 8 coarse partitions, and a listing without values that runs ahead | 1 million | 39 s | 113, 39 | 298 s |

Wrong guess, twice: that the index's heads were the limit. Equal times for very different layouts showed that the listing was. Coarse trees matter for their
filters, without which each unique value fetches a leaf. 122 s of the last row compared intents; merging their sorted keys brought that to 15 s in a real-time run.

In real time, the build takes 22 s and 10,600 PUTs for 300,000 records, and 86 s and 44,000 PUTs for a million.
Inserts in random order cost more as the index grows: ten times the records take 17 times the PUTs. Writing sorted entries from a snapshot would be linear. It was not
built, because a paused builder could then write the value of an erased record, and every path that deletes without index functions would have to stop it.
