# A table accepted writes before the end of its drop

**Found by** a model-run reading of the code, in an independent test of operator tools. A test then reproduced it.

**How it showed.** A write succeeded while `DropTable` was still running, and created the table again. After a crash in those seconds, the repetition that the manual asks for would drop the new table.

**Cause.** The drop removed the schema before it erased the entries of the indexes, which it found as the IDs that no table had.

**Fix.** It erases the entries first. One commit then removes the schema and marks the indexes as erased, and no step follows it.
A crash between that commit and the return looks like a crash after the return. `ledger table finish-drops` is safe in both cases, because it starts no drop.

**Cost.** Writes are refused for the whole drop, as documented. A `DropTable` that removes its table no longer completes the interrupted drops of other tables.

**Test.** `TestDropRefusesWritesUntilItsLastStep` failed before the fix.
