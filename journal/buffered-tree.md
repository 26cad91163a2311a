# A buffered tree instead of a B+tree

## Problem

The store has no DELETE, so a node costs one PUT to write and a second to overwrite with a marker when
it is replaced. The commit bill allows about 4.4 PUTs per publish, of which the protocol takes three.
An org's writes are scattered: 64 channels have 64 insertion points for config versions and 64 for pointer
history. Slugs are random. A copy-on-write B+tree rewrites about one leaf per such entry, plus the path above it.

## Decision

Inner nodes carry a buffer (a B-epsilon tree). A flush rewrites the top node only. A buffer that exceeds
`BufferSize` moves its heaviest runs down, just enough of them to fit, so each lower PUT carries as much as possible.
`BufferSize` 0 is the plain B+tree on the same code.

| Rule | Reason |
| --- | --- |
| A leaf is full at `LeafSize` and splits at twice that | Both halves are full, so 16 root pointers always cover 512 KiB, whatever the insertion order |
| A run of at least `LeafSize`/8 behind a full leaf starts a new leaf | No rewrite and no GET for appends. Shorter runs would leave tiny leaves in the gaps between random keys |
| Pointers hold both bounds, cut 3 bytes after what distinguishes the outermost key from its neighbor | 2 KiB keys give pointers under 50 bytes; misses and newest-first pages stop early |
| A tombstone weighs its size plus twice the subtree's mean entry size | The deleted entries that a listing skips stay under half a buffer per inner node |
| Only a node that shrank is merged | A growing tail leaf is underfull too, and merging it would rewrite its full neighbor |
| Fanout is at least 3 | With 2, one half of a split has one child, and sequential inserts make the depth linear |

## Measurements

`go test ./internal/format/tree -run '^$' -bench WriteCost -benchtime 1x`. A model head flushes its largest runs at
12 KiB until 6 KiB remain. A publish is a 1 KiB config version, a 200 B event and a superseded pointer.
Figures are node PUTs per operation, reclamation included, over the second half of the partition's growth, with
32 KiB leaves, fanout 128 and 16 root pointers. Depth did not vary with the buffer size.

| Workload | Live size | Depth | Buffer 0 | 16 KiB | 32 KiB | 64 KiB | 128 KiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| publish | 0.4 MB | 1 | 0.85 | 0.85 | 0.85 | 0.85 | 0.85 |
| publish | 2 MB | 2 | 2.44 | 1.50 | 1.08 | 0.78 | 0.57 |
| publish | 13.5 MB | 2 | 3.56 | 2.32 | 1.93 | 1.63 | 1.44 |
| publish | 68 MB | 3 | 5.28 | 1.85 | 1.47 | 1.33 | 1.11 |
| slug | 0.5 MB | 1 | 0.046 | 0.046 | 0.046 | 0.046 | 0.046 |
| slug | 2 MB | 2 | 0.306 | 0.090 | 0.056 | 0.034 | 0.021 |
| slug | 14.6 MB | 2 | 1.179 | 0.256 | 0.153 | 0.092 | 0.057 |

The other parameters, for publishes (the benchmark with its constants changed):

| Leaf KiB | Buffer KiB | Fanout | Flush at / keep KiB | 0.4 MB | 2 MB | 13.5 MB |
| --- | --- | --- | --- | --- | --- | --- |
| 32 | 32 | 128 | 12 / 6 | 0.85 | 1.08 | 1.93 |
| 32 | 32 | 128 | 12 / 0 | 1.29 | 1.31 | 2.78 |
| 32 | 32 | 128 | 12 / 9 | 0.81 | 1.14 | 1.94 |
| 32 | 32 | 128 | 24 / 12 | 0.47 | 0.87 | 1.34 |
| 32 | 64 | 256 | 12 / 6 | 0.85 | 0.78 | 1.42 |
| 32 | 128 | 512 | 12 / 6 | 0.85 | 0.57 | 1.06 |
| 64 | 64 | 128 | 12 / 6 | 0.65 | 0.81 | 1.32 |
| 64 | 128 | 256 | 12 / 6 | 0.65 | 0.72 | 0.96 |
| 64 | 128 | 256 | 24 / 12 | 0.32 | 0.47 | 0.74 |

Every gain here is paid in bytes per uncached node GET, or per head GET for the flush size. The defaults became
32 KiB leaves, 64 KiB buffers, fanout 256 and a flush at 24 KiB.

## Wrong guesses

- "A flush writes one node" holds only while the root has one pointer. A 13.5 MB org has several, a flush
  touches more than one, and that cost does not fall with the buffer size: 1.44 at 128 KiB. A 68 MB org is cheaper
  than a 13.5 MB one because its third level brings the root back to one pointer. Fanout has to grow with the buffer.
- Flushing everything looked simpler than flushing the largest runs. It costs 21-52% more PUTs.

## Reads

The scanner keeps a list of pending segments and expands it from the fetching goroutines, so two scanners descend in
parallel before either is read. A leaf that the scan enters in the middle counts for 1/128 of its entries, so a page
requests the following leaf in the same round trip. Under 2% of 100-entry pages need an extra round trip or GET:
those that cross into another inner node.

A window of 256 leaves of 32 KiB holds 26,000 events, which is 530,000 entries/s at 50 ms and less when the scan waits
for the slowest of 20-80 ms. With 512 leaves or 16 MiB, `BenchmarkScanEvents` read 5 million
events (depth 3) at 1.08 million entries/s with a constant 50 ms per GET on 4 cores, but the `listing` workload reached only
527,000 in virtual time under the standard profile. The window is now 1,280 leaves or 40 MiB.
