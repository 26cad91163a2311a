# The size of the library

**Goal.** Version 0.5 was to have fewer lines than the 77,822 of version 0.4 before its new features. **It missed that by 6,830 lines:** it had 84,652 at commit `04ec7e1e`, and has 94,842 with features and speed work.

```sh
git ls-files '*.go' | grep -vE '_test\.go$|^(internal/lab|cmd|examples)/' | xargs cat | wc -l
```

Only removed logic counts. Deleting comments, joining lines or moving `memnet`, `faultstore` and `conformance` (1,286 lines) out of the counted directories would change the number and nothing else.

## Where the lines came from

Each commit is attributed to its main subject.

| Before the features | Net lines |
| --- | --- |
| Restructuring: one writer per head, the partition interface, smaller types, the division of `table` | 1,646 |
| Puts that keep unknown members, and indexes as field paths | 1,450 |
| Measured and stored clock offsets | 854 |
| Stream starts and feed cursors | 796 |
| Erasure of start keys and of object versions | 722 |
| Jobs, less the removal mechanisms that they replaced | 686 |
| Format 3 and its migration | 533 |
| Leases with fencing tokens | 322 |
| Two small fixes | 47 |
| Code for running beside releases before 0.4 | -226 |

| New features | Net lines |
| --- | --- |
| Standby | 2,381 |
| Read leases | 1,548 |
| Counts, sums and declared pagination | 918 |
| Expiry | 426 |
| Gauges | 387 |
| Range deletion | 369 |
| Azure Blob Storage and S3 Express | 362 |
| Bulk loads of events and counters, and compressed input | 309 |
| Restores to any instant | 161 |
| Table writes from the command line | 154 |

Those are 7,015 lines. Speed, overload control and later fixes added about 3,500. Making imports, loads and restores jobs removed 227.

**The wrong guess** was that restructuring shrinks code. Explicit states, interfaces and package boundaries added lines, and [mailboxes in place of inboxes](one-store-route.md) added 155, because the inbox's encoding stays.
Only jobs removed much: 1,124 lines in two commits.

## The search for removable logic

| Method | Result |
| --- | --- |
| `deadcode`, `unparam`, and identifiers with one occurrence | One dead function. The others are public API, or serve the lab |
| Clone detection, from 5 lines | 85 pairs. 81 share only their shape, and 4 are declarations or comments |
| Reading `admin`, `jobs`, `catalog`, `engine`, `migration`, `bulk` and most of `table` | No mechanism that jobs had replaced. The repetitions below |
| Reading `indexfield`, `recordvalue`, `jsonl` and most of `base` for what the standard library has | Nothing. The near matches, such as `SharedCalls` and `singleflight`, differ in behaviour or cost |

**Removed: 87 lines net.** One function now decodes an object's envelope, runs a periodic task, collects parallel results, aborts a head's intents, repeats a scan and commits stream markers.
A generic wrapper for the results of job steps was rejected, because it only joined lines. The commit path, peers and trees were searched by the tools, and not read.

## Why the rest stays

- **Running beside version 0.4** takes little: `mailbox/inbox.go` (41 lines), and a few lines at each of 14 other comments `Version 0.4 compatibility`. The next release can delete those.
- **Old stored data** must keep opening: the migration (423 lines), idempotency records of version 0.1, erasures of version 0.2 (about 190), the private copy that exports format 1 (138), and origins of version 0.3 (50).
- **The outbox** (1,705 lines) is the one large mechanism with an overlapping purpose. Its replacement was built, and [missed a target in each workload](one-store-route.md#the-combiner-as-a-leased-mailbox-owner).

Closing the gap would take dropping a capability, such as store-only combining or an old format.

## Lines per package

Most of `table` moved to `catalog`, `indexing` and `jobs`, and part of `partition` to its subpackages. Names omit `internal/`.

| Package | Version 0.4 | Now |
| --- | --- | --- |
| The root package | 1,330 | 1,402 |
| `admin` | 5,032 | 6,040 |
| `activity` | 699 | 705 |
| `base/background` | 381 | 588 |
| `base/config` | 268 | 298 |
| `base/failure` | 125 | 138 |
| `base/handoff` | 265 | 275 |
| `base/jsonl` | 262 | 353 |
| `base/rawio` | 178 | 225 |
| `base/telemetry` | 735 | 919 |
| `base/transport` | 111 | 113 |
| `catalog` | 0 | 2,330 |
| `clock` | 0 | 1,334 |
| `conflict` | 993 | 1,080 |
| `delivery` | 477 | 550 |
| `delivery/barrier` | 269 | 0 |
| `delivery/direct` | 397 | 0 |
| `delivery/mailbox` | 0 | 920 |
| `delivery/outbox` | 1,842 | 1,705 |
| `delivery/peer` | 4,165 | 4,710 |
| `delivery/peer/mailbox` | 628 | 0 |
| `delivery/peer/mesh` | 3,020 | 3,326 |
| `delivery/peer/readlease` | 0 | 997 |
| `delivery/peer/tlsnet` | 818 | 812 |
| `delivery/turn` | 725 | 772 |
| `engine` | 1,228 | 1,252 |
| `engine/removal` | 1,930 | 0 |
| `feed` | 1,546 | 1,787 |
| `format/codec` | 482 | 526 |
| `format/compaction` | 336 | 353 |
| `format/head` | 4,823 | 5,945 |
| `format/indexfield` | 0 | 794 |
| `format/jsontype` | 0 | 197 |
| `format/keyrange` | 278 | 291 |
| `format/recordvalue` | 0 | 803 |
| `format/streams` | 0 | 135 |
| `format/tree` | 2,700 | 2,711 |
| `format/tupletext` | 117 | 126 |
| `indexing` | 0 | 1,138 |
| `jobs` | 0 | 1,234 |
| `jobs/expiry` | 0 | 391 |
| `jobs/load` | 0 | 296 |
| `jobs/recordbatch` | 0 | 133 |
| `jobs/recordremoval` | 0 | 729 |
| `jobs/removal` | 0 | 1,915 |
| `jobs/schema` | 0 | 1,644 |
| `jobs/standby` | 0 | 1,436 |
| `jobs/tasks` | 0 | 229 |
| `jobs/tenant` | 0 | 2,180 |
| `layout` | 1,190 | 1,444 |
| `migration` | 0 | 423 |
| `overload` | 1,182 | 1,472 |
| `partition` | 3,603 | 2,010 |
| `partition/bulk` | 780 | 832 |
| `partition/cache` | 495 | 543 |
| `partition/directory` | 1,313 | 1,615 |
| `partition/maintenance` | 0 | 1,388 |
| `partition/objects` | 0 | 636 |
| `partition/oracle` | 321 | 324 |
| `partition/queue` | 376 | 0 |
| `partition/sweep` | 962 | 1,193 |
| `partition/writer` | 0 | 711 |
| `partition/writer/machine` | 0 | 1,461 |
| `placement` | 1,141 | 1,195 |
| `policy` | 991 | 1,035 |
| `read` | 4,820 | 5,063 |
| `registry` | 585 | 644 |
| `storeio` | 2,009 | 1,503 |
| `transfer` | 900 | 765 |
| `txn` | 4,761 | 4,932 |
| `objectstore` | 269 | 274 |
| `objectstore/azurestore` | 0 | 258 |
| `objectstore/filestore` | 502 | 473 |
| `objectstore/s3store` | 1,245 | 1,416 |
| `table` | 11,233 | 4,072 |
| `table/tabletype` | 0 | 246 |
| `tuple` | 471 | 564 |
| 12 packages of unchanged size | 2,513 | 2,513 |
| **Total** | **77,822** | **94,842** |
