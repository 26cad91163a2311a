# Maintenance without long-lived processes

## Problem

Flushes, intent cleanup and combining ran in the background of whichever process caused them. Processes that exit after one commit claimed
each flush and finished none, each claim lasted twice as long as the last, and the head ended up refusing all writes. Sweeps read every large value, started
again with each flush, and recorded their progress only at the end.

## Who does the work

| Option | Verdict |
| --- | --- |
| An option that declares a process short-lived | The default has to be right |
| A new process takes no claim | Nothing is flushed if all processes are new |
| Every call waits for the flush that it claims | Three more round trips in about one commit of 16, which is the p99 |
| **A call waits if its instance is new, or if an earlier claim has lapsed** | Chosen |

An instance is new for its first 8 calls, and for 2 s at most. The count alone would let 300 writers of one key race until one had committed 8 times. The time
alone would leave a restarted fleet without combiners for 2 s. Neither recognizes a function that is frozen between calls, so the writer that takes over a lapsed claim waits too.
With 500-byte commits one second apart and a flush at 2 KiB, the head stays below 2 KiB by the first rule, and below 4 KiB by the second.

A new instance also resolves a backlog of expired intents, flushes a full head whoever has claimed it, and neither starts combining nor becomes a combiner.

## Sweeps

- A sweep finds values through the nodes that reference them, hundreds per GET, and skips the nodes that its own instance has installed. A single
  writer of large values now reads none of them.
- An instance runs one sweep per head. It checks objects in the order of their revisions, and records its position after 5 s.
- Recording that position used to release the head's claim, so a second flush started beside the running one.

## Unsorted imports

I expected these fixes to repair the import of 1 million unsorted records. It still had not finished after 170 s: each batch of 4,000 random keys reads nearly every leaf.
Sorting runs of 24 MiB in memory brought it to 64 s and 321 MiB on a busy machine, without the other fixes. A merge sort would be linear at any size, but needs temporary files. It came later, with the [bulk load](migration-speed.md).
