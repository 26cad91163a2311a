# Counts and sums

**Problem.** A count of 18,574 matches took 1.2 s and 1,003 GETs, because a listing loads every record. A `Counter` beside a table is wrong after the first tenant deletion, erasure, expiry or restore that the application does not see.

**Decision.** A count or sum is an index whose entries are subtotals. The record's manifest stores what it has contributed, and each write adds the difference without reading the subtotal.
Builds, fences, drops, erasures, backups and retention already handle index IDs and manifests. A removal subtracts what the manifest says, so it needs no Go type, and a repeated backfill adds nothing.

| Question | Chosen | Rejected, without a trial |
| --- | --- | --- |
| What a write subtracts | The stored contribution | One computed from the old record. During a build, nothing says whether that record has been counted |
| Overflow | Decimal numbers of any size. Only the read fails | A 64-bit add, with which one large sum would refuse deletions and erasures. Wrapping, which answers wrongly |
| A subtotal of 0 | The add deletes the key | Keeping it, which keeps an erased email address as a key. A later cleanup, which needs a read and a job |
| Where totals per tenant are | Under the index ID | In the tenant's range. That saves a partition per write, but exports, restores, deletions, feeds and drops would each have to treat those keys apart |
| Floats | No sum | Their addition depends on the order, so subtracting a record would not undo it |
| Verification | Contributions and negated subtotals go through the external sort, and must cancel | A map of all values, whose memory has no bound |
| `CountRange` | A scan of keys | Counts in tree pointers. They would change the node format, and be wrong for buffered deletions, intents and earlier times |

A record of a dropping index has no manifest section. For a total that was wrong: a writer that had not seen the drop counted the record again, before the readers were fenced. `has_readers` keeps the section.

## Stripes

Any count of Commits can add to one key in one PUT, but only in the status object. Elsewhere an add is an intent, which blocks the next one.
With two counts in different partitions, one of them is always elsewhere. A value therefore has several subtotals. A transaction picks the stripe by the hash of its first key, and the manifest records it.

`BenchmarkContendedTotals` has 64 writers on 4 peers, which all add to one total of each count. The store has the standard profile. The machine had 32 cores and a load of 75 to 130.
The cells are commits/s and the p99 in seconds. Without a count, the writers made 460 to 770 commits/s in one partition.

| Stripes | Runs | 1 count | 2 counts | 3 counts |
| --- | --- | --- | --- | --- |
| 1 | 2 | 274 to 284; 0.3 | Calls time out at 30 s | 5; 18 to 19 |
| 16 | 3 | 267 to 337; 0.2 to 0.4 | 46 to 60; 5.7 to 11 | 56 to 61; 4.4 to 5.8 |
| 64 | 4 | 289 to 319; 0.3 | 80 to 95; 3.3 to 4.6 | 95 to 106; 2.3 to 2.6 |
| 256 | 1 | 336; 0.3 | 159; 1.6 | 163; 1.4 |
| 1,024, chosen | 1 | 310; 0.3 | 211; 1.0 | 207; 0.9 |

A value has at most one stripe per record. A warm read takes 44 µs of CPU time with one stripe, 58 µs with 64 records, and 280 µs with all stripes (`BenchmarkTotalRead`).

**Wrong guesses.** 64 stripes seemed ample for 64 writers, and were not. The tail looked like deadlocks between attempts with different status objects, but always choosing
the first partition with a subtotal gave 111, 148 and 209 commits/s for two counts at 64, 256 and 1,024 stripes. That change was dropped.

### Collisions

The 310 commits/s of one count were no limit: 64 writers wait 200 ms each, as with any index. More writers and other shapes showed three real faults.

- All records of one transaction had one stripe. After a batch insert or a build, their later writers ran one after another. Now at most four share a stripe, and a batch takes consecutive ones.
- A collision made its key count as contended, so the next attempt chose that head as its status object. Attempts with different status objects then blocked each other's Commits until one was aborted.
  A subtotal now never counts as contended, and the first partition with one is the status object. The earlier trial had changed only the second half.
- A bulk load gave each total a partition. Adjacent ones now share one, so their adds are all in the Commit, and never collide.

Eight peers, one tenant, each sum in its own partition, 4 to 8 s of virtual time under the standard profile, one run each. The cells are commits/s and the p99 in seconds.

| Writers | Sums | Before | With the first change | With the first two |
| --- | --- | --- | --- | --- |
| 64 update the records of batches of 512 | 2 | 4; 22 | 408; 0.7 | 423; 0.2 |
| The same in store-only mode, where two indexes give 123; 1.2 | 2 | 2; 30, and 13 failures | | 101; 1.5 |
| 256 update those | 2 | | 532; 2.1 | 1,121; 1.0 |
| 256 insert one record | 1 | | 2,166; 0.2 | |
| 256 insert one record | 2 | | 823; 1.7 | 1,700; 0.4 |
| 256 insert ten records | 1 | | 126; 19 | 2,040; 0.2 |
| 256 insert ten records | 2 | | 173; 5.0 | 978; 0.8 |

Sending a Prewrite although its stripe is known to be taken changed nothing, and was dropped.

**What remains.** With hundreds of concurrent writers of the same totals in two partitions, 1 to 8% of the closures run again. Three designs would end that:

| Design | Why not |
| --- | --- |
| Intents that hold a delta, or a head that picks a free stripe | A new path in the commit protocol, and in every reader of intents |
| Any stripe for any add, or one key per add | Opposite amounts stay in different keys, so a value outlasts its last record. An erasure cannot find it once the manifest has expired |
| Each record has the stripe of its own key | Two batches of 30 records would collide more often than not |

## Timings

`BenchmarkCount` times one call of a new instance that has loaded the catalog, on one tenant. These are three runs under the standard profile, at a load of 60 to 104.
The GETs include that instance's prefetches. The runs had 64 stripes.

| Call | 200 records | 200,000 records |
| --- | --- | --- |
| `ScanRecords` of an index, for comparison | 41 to 80 ms | 35 to 37 s, 1,500 GETs |
| `CountRange` of the index | 31 ms | 224 to 279 ms, 275 GETs |
| `CountRange` of the table | 46 ms | 285 to 365 ms, 1,320 GETs |
| `LoadTotal` | 52 to 57 ms | 41 to 52 ms |
| A put that changes the total | 62 to 66 ms | 95 to 133 ms |
| `BuildIndex` of a count | 1.3 s | 13 to 16 s, 5,050 PUTs |
| `VerifyIndexes` of the count and an index with two entries per record | 144 to 184 ms | 108 to 110 s in two runs, 10,240 GETs |

The verification and the scan used a quarter of a core. A page reads 2,048 records, 256 at a time and in order, so all running reads waited for the same one or two leaves.
They now start spread over the page (`RunInterleaved`). In one run each, side by side, the scan fell from 35.0 to 10.0 s and the verification from 110 to 56 s, with the same GETs.
Pages still follow each other, which is the largest remaining gap.
