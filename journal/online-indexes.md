# Typed tables and online indexes

Problem: add and drop indexes while 600 instances write, any of which may run old code or be paused in the middle of a
commit. A publish must not become slower for it. Times are virtual, at 50 ms per request.

## How writers learn of a schema change

| Option | Cost | Verdict |
| --- | --- | --- |
| Read the schema record in every transaction | One more partition in every commit, and every commit on one head. A one-partition write would need intents | Rejected by reasoning, not built |
| Schema leases | Safety would depend on a clock | Not allowed |
| A fence in each head of the table; writes declare the version that they know | Nothing per write. A change takes a PUT per partition and state | Chosen |

Measured: a publish through tables takes 3 round trips, 2 GETs and 3 PUTs, as with raw keys, and a test compares the two.
An instance's first write takes one more round trip for the catalog. Registering three tables in a new database made the
very first publish take 13 round trips; that happens once per database.

The first sketch had one schema record per table, or per group. A cold publish would have loaded several in sequence, so
there is one catalog for the database. Every write needs its table in the catalog. A table that is missing there is
therefore empty, and can be registered with complete indexes, with no fence and no setup call.

## States

Adding goes through delete-only, building and ready. Each state is fenced in, and older intents are settled, before the next is stored.

- **Wrong guess: with fences, one step is enough.** The fence reaches heads one at a time. In between, a writer with the
  new schema adds an entry, and one with the old schema changes the record and leaves that entry behind. With delete-only
  removed, the crash test finds orphaned entries.
- **Wrong guess: the backfill's reads conflict with older intents.** They do only if the backfill writes. For an empty
  range it is a read-only transaction, which ignores a pending intent, and the paused writer commits afterwards. The
  build now aborts the pending intents in the table's range after the fence. That also lets it list records without range
  locks and validate only the records of a batch. In a group, it costs writers of sibling tables a retry.
- In an unfinished unique index, a record's old value may be held by a duplicate. Writers then read the entry before they
  delete it. A checkpoint never passes a duplicate, because the holder may be the record that gets fixed.
- Dropping fences the readers first, and then releases the writers. Entries are not deleted: all versions are kept, so
  tombstones would only add bytes. An index ID is never reused. Drop: 0.5 s for both 10,000 and 100,000 records.

## Partial results

"The catalog says ready" does not mean that the heads being read are complete. Each of these gave, or would give, part of an index:

| Case | Remedy |
| --- | --- |
| `AsOf` before the end of the backfill | The catalog stores a timestamp that covers every commit up to then |
| A read transaction loaded the head before the build ended, and the catalog after | Run it again if the catalog was loaded after the call began |
| `WithMaxStaleness` accepts a head from before the build | Read strongly while the cached catalog is younger than the staleness |
| Under clock skew, an export has records without their catalog, or "ready" without the entries | Commit above the catalog version's timestamp; commit "ready" above the backfill. A checkpoint is tied to the database ID |
| A snapshot reads a cached head, with a clock far ahead, of a dropped index | Commit the removal above the clocks of the index's heads |
| The backfill read a committed intent without a lock, and a lookup cannot find that version | The backfill resolves such intents first |

All six came from reading the protocol, not from a failing run. 16 mutations, which remove these and the other safeguards
one at a time, are each caught by a test. Four survived the first set of tests and needed scripted schedules.

## Entries after the closure

Writing entries at each put makes a swap of two unique values fail, and reads the old records one after another. Entries
are computed once, after the closure, from each record's first and final state, with all old records read in parallel.
Index reads inside the transaction merge the changed records in. Index functions see the record as decoded from its stored
bytes: JSON replaces invalid UTF-8, and an entry computed from the value in memory could never be removed.

## Interleaving

With one key range per table, a publish touches four partitions. Groups put the parent key first, which gives two. The
price is that a table is no longer contiguous. Filtering a scan of the group would make a backfill of members read every
audit event, so listings seek twice per parent, in up to 32 partitions at once. Indexes stay global. An index local to
the parent would make an indexed insert one PUT; it is not built.

## Scaling

| Records, orgs | 10,000, 100 | 100,000, 100 | 100,000, 1,000 |
| --- | --- | --- | --- |
| Unique build | 7.3 s, 745 PUTs | 34 s, 4,616 PUTs | 48 s, 10,041 PUTs |
| Non-unique build | 7.3 s, 694 PUTs | 34 s, 1,661 PUTs | 48 s, 7,069 PUTs |
| Index scan, a fresh head for every page | 0.6 s, 839 GETs | 3.1 s, 5,671 GETs | 20 s, 90,534 GETs |
| Index scan, cached heads whose clock has passed the entry | 0.3 s, 213 GETs | 0.65 s, 634 GETs | 6.7 s, 27,175 GETs |

CPU per record, with `go test ./table -bench . -cpu 2` on a busy machine: a put with three indexes took 214, 131 and 119 µs in
transactions of 10, 100 and 500 records; a scan with JSON took 4.5 µs at 5,000 records and 3.2 µs at 50,000.

One step was quadratic: verification recomputed a record's values for each of its entries, so a test with 8 records of 600
values took 2.8 s. It now computes them once per page.

The backfill reaches 2,000-3,000 records per second, because listing, indexing and the checkpoint of a page run in sequence.
Overlapping them was not tried. At that rate it already raises the p99 of concurrent writers from 578 ms to 1,022 ms.

## A build that starts before the deployment ends

One canary that called `BuildIndex` at startup made every write of the older release fail, also after the canary was gone.

| Option | Verdict |
| --- | --- |
| An older writer invalidates the index and proceeds | Not built. One forgotten job would stop the whole fleet's index reads |
| Announce the index through a fence, and wait for objections | Not built. It costs nothing between builds, but every build waits, and a table that is seldom written draws no objection |
| One presence object per instance | Not built. 600 instances would write constantly, and names cannot be deleted |
| **One shared entry per declaration, renewed beside calls** | Chosen. Each instance sends one GET in 5 s, and each release about one PUT: by calculation $130 a month at 600 instances |

The build waits instead of failing, so a call at startup completes by itself when the deployment does.
