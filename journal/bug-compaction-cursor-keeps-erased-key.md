# The cursor of another compaction keeps an erased key

**Found by** a model's reading of the code, after a run of the simulation had left an erased value in a head of a unique index.
That run had no trace, so [it may have had another cause](unexplained-simulation-failures.md).

**How it showed.** An erasure returned, and the head of an index still held an erased value. No read returned it. It stayed until the head's next compaction step.

**Cause.** The tasks of a head take turns, and each stores the key at which its next step starts. A trim of the index, or the range deletion of another tenant, could stop at
an entry that the erasure's last step then removed. The erasure waited only for the purges that had preceded its own, and for no later deletion.
If the flushing process then died or paused, nothing moved that cursor in an idle head.

**Wrong guesses.** A split's initial state, a frozen head, inherited rejections and the bounds of tree pointers were read first, and each is removed.
The first scripts missed the bug, because the other task skips the leaves that the erasure has emptied, and so overtakes it.

**Fix.** Once its purge has ended, the erasure waits for the purges of those keys that the head lists then, and for one step of each range deletion that has a cursor.
A later step reads trees without the erased keys.

**Cost.** None in a head without another task. Otherwise the erasure polls that head for longer, and takes over the compaction if it stalls.

**Test.** All six layouts of `TestErasureLeavesNoEntryInCursorOfOtherCompaction` failed in 8 of 8 runs before the fix.
