# Import and export

Version 0.5 replaces the digest and the progress record below with [jobs](import-jobs.md).

## Resuming exactly once

An import is identified by the SHA-256 of its decoded records, so a file that was saved again with other line endings resumes too. The
digest needs a first pass, which also finds a bad line before anything is written. The price is a seekable input and parsing it twice.

A bulk import is invisible until the descriptor exists, so starting over would be correct, but without DELETE each attempt would leave a copy
of the data behind. Deriving the database ID from the digest was rejected: a second restore into an emptied location would accept the first one's
late PUTs and cursors. Instead `imports/DIGEST` fixes a random ID and the load time. Objects are named by a hash of their content, not by a counter, so an
attempt by a release that builds other nodes cannot mistake one for another. A resumed attempt lists what is stored and skips it.

Into a live database, each transaction reads and advances one progress record. One idempotency key per batch would need a transaction per batch just to
find where to continue. Transactions run one after another, because a later line overwrites an earlier one: 6,900 records/s under the standard
profile, against 87,000 for the bulk path.

## Export speed

The first version was one scan. A million records in 400 partitions took 52 s, because each partition costs about two round trips however small it is, and the
scan's read-ahead covers only the first entries of the next ones. Eight scans at once, with queues of encoded lines that are written in order, take 11.4 s.

## Duplicates after a split

A scan that met a reclaimed node reloaded the head of its first key, not of its next one. After a split that head could end below the next key, and records were
exported twice. The export test passed 100 seeds, and later failed 1 of 40 and then 5 of at most 300; the simulation found the same fault in range reads. With the fix, 500
seeds pass. The test's two default seeds are too few for this, so `TestScanResumesAtItsNextKeyAfterSplitAndReclaimedNode` scripts it.

## Every export imports

Import refused timestamps more than 12 hours ahead, to catch nanoseconds in hand-written input. That also refused the backup of any database that one wrong
clock had touched. Rewriting the timestamps was rejected: append keys, index entries and idempotency results contain them. A larger constant only moves the
failure. Now the header vouches for every timestamp up to its own, and the limit applies to the rest. Each restored head starts at the header's timestamp, so a
commit from a correct clock cannot land inside the restored snapshot.

An empty file imported as "0 records" with exit status 0, and that is what a shell redirection leaves when the export cannot open the store. It is an error now.
A test cuts an export at every byte, from both ends.

## Existing values

A live import overwrote whatever it found. The default now refuses to change another writer's value. The difficulty is that a later line must still overwrite an
earlier one of the same import, across batches, restarts and concurrent importers.

| Option | Verdict |
| --- | --- |
| Insert instead of put | Fails on a key's second version, and cannot guard a deletion |
| Remember the imported keys | Memory per key, and lost in a restart |
| Treat versions above the import's first timestamp as its own | Overwrites exactly the claims that are made during the import |
| Skip conflicting records | Silent, and leaves a record without the slug that it claims |
| **Compare the version's transaction ID with the history of the progress record** | Chosen: that history lists the import's transactions, one per batch |

A value that is equal already is not rewritten. Otherwise it would become the import's own, and the next line of a history could replace it.

A read-only pass finds conflicts before the first write, and each transaction checks again. For 100,000 records of 200 bytes into an empty live database (standard
profile, virtual time, one run) the two checks together cost 15.7 s and 340 GETs, against 13.2 s and 235 GETs with `Overwrite`. Virtual time hides CPU: the same
runs took 5.4 s and 2.4 s of real time.

## Durations in one process at commit ab1da0b

Standard store profile (20-80 ms per request, with faults) in memory, 4 cores of a busy AMD EPYC, records of 200 bytes in
partitions of 2,500. One run of `go test ./admin -run '^$' -bench Operations -benchtime 1x -cpu 4`:

| Operation | 100,000 records | 1,000,000 records | Requests for 1,000,000 |
| --- | --- | --- | --- |
| `LoadPlan` | 1.0 s | 4.0 s | 18,625 PUT |
| `import`, new database | 2.7 s | 17.9 s | 7,304 PUT |
| `import`, existing database | 24.6 s | 221 s | 11,346 PUT, 3,107 GET |
| `export` | 1.1 s | 13.0 s | 8,476 GET, 424 PUT |
| `export --history` | 1.1 s | 8.2 s | 7,996 GET |
| `verify` | 0.4 s | 1.8 s | 7,724 GET |
| `gc` | 0.3 s | 0.6 s | 424 GET, 440 LIST |
| `gc --full` | 0.3 s | 0.6 s | 424 GET, 437 LIST |
| `inspect` | 0.2 s | 0.4 s | 449 GET |
