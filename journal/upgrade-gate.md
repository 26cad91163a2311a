# Finalizing a format upgrade

The second release converted each head that it wrote. One new instance beside a fleet of the first release made most of that
fleet's commits fail, and an export converted every head, because it advances their clocks.

| Option | Verdict |
| --- | --- |
| Write format 1 until the operator finalizes | Not built. It needs a second encoder for every object, and format 2 features cannot be expressed |
| Refuse all writes until the operator finalizes | Not built. A deployment that follows the second release's manual, which says to replace all instances at once, would come up unable to write |
| **Refuse while the first release is writing; otherwise a write finalizes** | Chosen. The first release leaves no trace of an idle instance, so a fleet that is idle for 5 s is not protected |

The version of the creation marker is the database's format. The second release left that marker in format 1, so one head in format 2 also counts as finalized.

A read at a timestamp normally stores that timestamp in each head, so that no later commit falls below it. Without a PUT, the reader instead
lists all heads twice, 5 s apart and after the timestamp, and accepts only those revisions. Everything that one observation serves is then one real state.
A cursor that outlives the observation has no such protection from a writer that was paused for the whole 5 s.

A later format should keep a writer for its predecessor, and select it by the marker. Then no write is refused.
