# An intent kept an erased index key

**Found by** `TestLifecycle`, which failed CI on a fresh clone. Its seed 10 failed in about one run of several hundred.

**How it showed.** When an erasure returned, a head of the index had an intent with the erased entry, as a write and as a participant.

**Cause.** A log of all head revisions of one failing run showed it. A retention pass had read the record just before the erasure deleted it. The Prewrite that
deletes its entry was delayed for 9 s. The erasure had raised that head's watermark meanwhile, so the pass sent the Prewrite again with a new base revision.
That write has no read, so the head accepted it. An operator cannot stop this writer.

**Fix.**

- A transaction of a removal validates its reads after it has chosen a base revision, and before the Prewrite. The revision then precedes the erasure's deletion, and its watermark refuses it.
- An erasure raises the watermarks first, and then resolves the intents. It did so in the other order, and missed a Prewrite in between.
- The list of participants names no index value. Neither does the primary key of a removal. So the heads that the erasure does not write get none.

**Wrong guess.** By reading I blamed only the order of the two steps. That fault is real, but the log showed a Prewrite that had passed the watermark.
I also considered raising the watermark of every head. Frequent erasures would then keep every flush that takes over a second from finishing.

**What remains.** An application's paused writer can still place such an intent. So can the advisory locks of a removal that has lost several conflicts. Those are
[late uploads](bug-late-upload.md).

**Tests.** `TestDelayedPrewriteOfRemovalNamesNoErasedEntry` and `TestPrewriteThatArrivesDuringErasureIsRemoved` failed in every run before the fix.
After it, seed 10 passed 500 runs of 500 on a loaded machine. At the earlier rate that is weak evidence by itself.

**Cost.** One more round of GETs in each transaction of a removal, a tenant import or a restore that spans partitions. After a split, the cleanup of a dead attempt
may miss its intent in an index, which the next reader resolves.
