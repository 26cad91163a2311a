# Finalizing a format upgrade

Version 0.2 converted each head that it wrote. One new instance beside a fleet of version 0.1 made most of that
fleet's commits fail, and an export converted every head, because it advances their clocks.

| Option | Verdict |
| --- | --- |
| Write format 1 until the operator finalizes | Not built. It needs a second encoder for every object, and format 2 features cannot be expressed |
| Refuse all writes until the operator finalizes | Built in "Refuse every write to format 1 until an operator finalizes", and reverted. It also protects an idle fleet. But a deployment that follows version 0.2's manual, which says to replace all instances at once, comes up unable to write |
| **Refuse while version 0.1 is writing; otherwise a write finalizes** | Chosen. Version 0.1 leaves no trace of an idle instance, so a fleet that is idle for 5 s is not protected |

The version of the creation marker is the database's format. Version 0.2 left that marker in format 1, so one head in format 2 also counts as finalized.

A read at a timestamp normally stores that timestamp in each head, so that no later commit falls below it. Without a PUT, the reader instead
lists all heads twice, 5 s apart and after the timestamp, and accepts only those revisions. Everything that one observation serves is then one real state.
A cursor that outlives the observation has no such protection from a writer that was paused for the whole 5 s.

Wrong guess: that only writes reach the check. A `RunTransaction` without writes finalized too, and so did an index lookup in a table that the
database had not recorded, because that records it. The check now follows the closure, and such a lookup gets `ErrUpgradePending`.

The exception is for format 1 alone. From format 2 on, only `FinalizeUpgrade` changes the marker, and the gate refuses every PUT of a newer format before it.
A later release must therefore keep a writer for its predecessor: `TestStoredFormatsAreReadable` writes to the fixture of format 2, and requires that it keeps that format.
