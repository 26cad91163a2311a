# An independent check that stays in the repository

## Problem

The client and checker of the [first independent check](independent-check.md) were not kept, and it passed a release whose listings
contradicted real time. A model that wrote none of the library reviewed the corrections, and wrote `internal/lab/audit`
without reading the simulation's checker or workload. It read the runner of `ledger chaos`, and uses the same store cluster.

## Promises and rules

| Promise | Rule |
| --- | --- |
| An acknowledged commit is whole and durable. A refused one is absent. An unknown one is whole or absent, as its token says. Only the last run counts | `atomicity` |
| An idempotency key commits once, a replay has the first result, and no call that ended before a final failure commits | `exactly-once` |
| Inserts, compare-and-sets and unique indexes admit one owner | `uniqueness` |
| Reads return committed versions. Listings are ordered and hide idempotency records. `AsOf` is exact | `snapshot` |
| Transactions, read transactions, gets, index lookups, ranges, scans, cursors on other instances, histories, failed conditions and closure errors have one order, which agrees with real time. `WithMaxStaleness` only moves a call's start | `serial-order` |
| Timestamp order explains each commit's reads of keys. It follows real time in one instance, and across instances with equal clocks | `timestamp-order` |
| A consumer that pages by `Query.After` misses no append. An append sorts after the acknowledged ones | `append-order` |
| A history is complete and ordered | `history` |
| Every process commits after the faults, and the run has one commit per second | `progress` |
| Only documented errors, and no crash. `VerifyDatabase` passes at the end | `error` |
| All of this holds in both status placements, and in a mix of peer and store-only mode | The processes' settings |

Not covered: waits, exports and imports, erasure and retention, online index changes, merge functions, request digests, listings of
over 64 partitions, and data of format 1. The load empties partitions so that they can merge, but the run counts neither merges nor splits.

## Method

The parent sends each request to one of nine processes, and times it on its own monotonic clock. 54 closed-loop workers use eight groups of
keys, of which one is replaced every 6 s. A group has eight registers in four partitions, a log, a counter, and three records with a unique index.
Each value names its call and run, so the final histories attribute every version. The clock offset is the only private hook; four
processes also hide the store's time, so that nothing corrects theirs. The seed fixes the random streams, not the interleaving.

An absent key or a failed condition names no version.

| Option | Verdict |
| --- | --- |
| Never delete | It would miss a listing with two owners |
| Search for a linearization | Not built. It is exponential in the concurrent and unknown calls |
| **Keep the candidate versions of each such read, and remove those that the graph excludes, to a fixed point** | Chosen. It reports no false violation, but could miss one that only a case split shows. Reads with several candidates left are 1.4 to 3.6% of the values checked |

## Can it fail?

`TestCheckerRejectsPlantedBugs` has 29 pairs of records that differ in one detail, including too few commits. Six builds of the library
also had one step removed, and ran for 2 minutes each:

| Removed step | Violations |
| --- | --- |
| The second pass of read transactions | A `serial-order` cycle |
| Validation of deletions | A cycle, and 14 of `timestamp-order` |
| The refusal of a failed call | 1 of `exactly-once` |
| Pushing pending appends | 4 of `append-order` |
| An instance's order of its own commits | 211 of `timestamp-order` |
| Cuts in listings, which then follow timestamp order | **None** at first; a cycle with bursts |

Wrong guess: that random load would show a listing in timestamp order. That needs two reads inside the round trip in which two independent
commits become visible. Every 400 ms, a burst now sends three puts and 15 reads to an otherwise idle group.

The first run of all reported nine violations. They were the checker's: it attributed a deletion to the call that had resolved its token.

## Results

One machine, which other work overloaded for much of the time. These are all runs of the unchanged library that lasted over 30 s.

| Commit | Arguments of `ledger audit` | Calls | Commits | Values checked | Faults | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| Before `e031443`, without bursts | `--duration 100s --peers` | 14,065 | 3,491 | 26,382 | 77 | 0 |
| `e031443`, without bursts | `--duration 5m --seed 2` | 37,879 | 8,834 | 69,863 | 224 | 0 |
| `d342fe6` | `--duration 6m --seed 3 --peers` | 56,461 | 13,132 | 147,158 | 264 | 0 |
| `d342fe6` | `--duration 4m --seed 4` | 34,394 | 7,542 | 89,761 | 188 | 0 |
| `949daf3` | `--duration 3m --seed 5 --peers` | 30,225 | 7,055 | 77,140 | 142 | 0 |

At `1fa8785`, on idle machines, `--duration 5m --peers --seed 71` checked 12,037 commits and `--duration 5m --seed 72` 10,238. Neither had a violation.

### After feeds, tenant operations and merges of busy heads

A model that wrote none of those changes ran each command once, on a machine of 32 cores with a load average of 20 to 100. The three chaos runs were concurrent.

| Commit | Command | Calls | Commits | Values checked | Forwarded | Faults | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `dca9d11` | `audit --duration 3m --peers --seed 80` | 29,222 | 6,817 | 74,449 | | 145 | 0 |
| `04867ea` | `audit --duration 4m --peers --seed 81` | 43,062 | 10,280 | 110,367 | | 193 | 0 |
| `04867ea` | `chaos --duration 2m --fleet store-only --seed 82` | 9,247 | 2,013 | | 0 | 92 | 0 |
| `04867ea` | `chaos --duration 2m --fleet mixed --seed 83` | 8,725 | 2,103 | | 106,345 | 89 | 0 |
| `04867ea` | `chaos --duration 2m --fleet peers --seed 84` | 13,677 | 3,365 | | 293,935 | 91 | 0 |

The recovery and final read of the store-only run took between 2.5 and 4 minutes, against 58 s and 21 s in the others. The cause is unknown.
Neither command covers exports, imports, tenant operations or bulk loads, where the review found most of its faults:

| Finding | Correction |
| --- | --- |
| A tenant that was deleted before one export and erased after it came back from a chain of increments | [The import applies the floors of erasures](tenant-operations.md#incremental-exports) |
| After an import or restore of a parent, its events were listed with the time of that operation | Listings take the commit from the event's key |
| On a snapshot handle, an instance's first unlimited range read of a built index gave `ErrTooLarge` | The rerun no longer inherits the internal limit |
| A bulk load did not resume if its tables were first staged in another order | `NewBulkLoad` takes the tables, and numbers their indexes by name |
| A parent's export with a value of exactly 10,000 JSON levels could not be imported | That value is exported as text |

Reading the skipped second pass, the skipped index entries, the fences, the ages of refusals and the merges showed no fault. After a failed call, a repetition
on another instance got `ErrRetryable` in 0 of 400 cases at 20-80 ms per request, and in 28 of 400 at 100-400 ms.

### After the reclamation of failed edits and the overlapped pushes

A model that wrote none of those changes ran each command once at `4b83245`. All four were concurrent, on 32 cores with a load average of 79 before and 40 after.

| Command | Calls | Commits | Values checked | Forwarded | Faults | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `audit --duration 3m --peers --seed 85` | 29,759 | 7,053 | 76,694 | | 134 | 0 |
| `chaos --duration 1m --fleet store-only --seed 86` | 4,786 | 1,143 | | 0 | 47 | 0 |
| `chaos --duration 1m --fleet mixed --seed 87` | 6,277 | 1,593 | | 38,981 | 48 | 0 |
| `chaos --duration 1m --fleet peers --seed 88` | 6,319 | 1,558 | | 118,139 | 51 | 0 |

The chaos runs took 92, 92 and 142 s in all. The cause of the last one's delay is unknown.

Reading `002a19e`, `5213fc9` and `1ae93a7` showed no data loss or wrong answer. An early push only raises a clock, and `sealTail` does not depend on it.
No path was found on which a failed edit reclaims a node that was or will be installed:

| Failure | Why reclamation is safe |
| --- | --- |
| A node's PUT fails, or a prepared merge is stale | The edit was never submitted. A retry has new node IDs, and only one caller gets a merge from `takePrepared` |
| Another node is in a reused object | `reclaimSlot` compares the node's ID, and its PUT is conditional on the ETag |
| The edit is rejected, or is below the watermark with an unchanged tree version | Both are final. An installed edit raises the tree version, which no merge lowers |
| The outcome is unknown | The sweep needs a horizon above the edit's base revision or an inactive head, and then a fresh head that does not reach the node |

Two leaks remain, by reading, and neither was reproduced. `discardNodes` takes an absent object as reclaimed, so a cancelled PUT that takes effect
after its GET leaves a node. A failed reclamation is repeated only once. In both cases the instance is alive, and the node may hold an erased value in an epoch that was already swept.

## Review of the corrections

Reading the cuts, listings and store adapters showed no further fault. The rest:

| Finding | Decision |
| --- | --- |
| A put through narrower types changed fields that it had not touched: 2^60 + 1 through `map[string]any`, a `float32`, a `null`, a shorter array | Fixed. Keeping every unchanged member as stored would be simpler, but would undo a codec's deliberate migration |
| The round-trip check panicked on a struct that embeds `*big.Int` | Fixed: the write is refused |
| A refusal in a live database blocked the import of that key's record, and so the whole import | Fixed |
| A plain import line could create a hidden idempotency record | Fixed: such a line needs a transaction ID |
| `AsOf` a real commit was refused if only a head beyond the first 64 was ahead | Fixed on stores without a time. Elsewhere such a lead is inherited from format 1 or an import, and reading every head would make each wrong timestamp expensive. It gives an error, never a wrong value |
| A call that is frozen before its first GET can commit after a repetition's failure, if clocks differ | Kept. It cannot be told from a later call, and its caller gets the true result. Only a failure that uses up the key would exclude it |
| A key that format 1 inserted at a record's name replays, and deleting a record of format 1 frees its key | Kept. The two have the same bytes, so protecting one would hide or protect the other |
| A key of format 1 that contains the record marker is hidden | Kept, with an upgrade step. It takes 12 particular bytes that are not UTF-8 |
| An insert does not detect a changed index function | Kept. Functions cannot be compared, and a new record has no earlier result |
| Three tests of unlocked reads got a clock lead of one minute | As strict: each still catches its mutation |

The programs in version 0.1's docs, `examples/fleetapi` with its tests, its `Example` functions and its scripts of the data commands ran against
the corrected library. Two differ, both as the changelog says: `ExampleImportRecords` needs `Overwrite`, and an import of equal values adds no version.
