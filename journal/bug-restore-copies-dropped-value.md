# A paused tenant restore brought back a record of a dropped table

**Found by** a model-run reading of the code, in an independent test of operator tools. A test then reproduced it.

**How it showed.** A restore was paused inside a transaction, after it had checked its values. `DropTable` succeeded. The restore resumed, created the table again and stored the destroyed value.

**Cause.** Erasures write a key that each transaction of a restore reads. A drop did not.

**Failed attempts.** A stall at each request of the restore, and a drop inside an index function, did not show it. In both, the transaction has the catalog from before the drop, so a fence refuses it.
It takes a pause before the transaction binds its tables, on an instance that loads the later catalog meanwhile.

**Fix.** The drop of a table in a group writes that key after its purge, and before it removes the schema. The table refuses writes until then, so no copy has to be searched for.

**Cost.** One more transaction for each such drop.

**Test.** `TestResumedRestoreWritesNoDroppedValue` failed before the fix.
