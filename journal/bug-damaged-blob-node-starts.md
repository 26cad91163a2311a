# A stand-in node started with a damaged blob file

**Found by** a model-run test that deleted, cut or changed one file of a node.

**Symptom.** The node started, voted and led. At the first read of that file it exited, or panicked with `unknown metadata type: <nil>`.

**Cause.** Pebble checks only the sizes of table files when it opens, and opens no blob file. A changed bit in a table file had the same effect.

**Fix.** The node first opens the directory read-only, and checks every block of every table and blob file.

**Test.** `TestDamagedBlobOrTableFileIsRefused`. Without the fix, Pebble ends the test's process.

**Rejected.** Iterating over all values. That skips overwritten ones, which the rewrite of a blob file still reads, and Pebble panics on a damaged blob instead of returning an error.

**Cost.** A start reads the whole directory, and replays the write-ahead log twice. `BenchmarkOpenDisk`, with 500 MB in the page cache on a busy 32-core machine, went from 38 ms to 89 ms (one run of three iterations each). From a cold disk, its read rate decides.
The check decodes the index block of a blob file itself, in the layout that the pinned format version fixes.
