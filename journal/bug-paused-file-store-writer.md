# A paused writer of a file store blocked the others

**Found by** a model-run comparison of the documents: the README allowed any process to pause, and the page on stores did not.

**Symptom.** A process that was stopped during a PUT blocked every other writer of that object until it resumed or exited.

**Cause.** It held an exclusive `flock` from the check of its condition to its rename.

**Fix.** The name of a temporary file starts with a hash of its object's name. A writer removes the other files with that prefix, checks the condition, and renames its own. The rename of a paused writer then fails,
and it starts again. Writers take only a shared lock, which excludes those of earlier releases. A process of an earlier release still blocks, and is blocked.

**Tests.** `TestPausedWriterNeitherBlocksNorOverwritesAnother` times out with an exclusive lock, and loses an update without the removal. `TestWriterExcludesWriterOfEarlierRelease` covers the shared lock.

**Rejected.** Keeping the exclusive lock, and passing it after a timeout. Once the paused holder exits, a writer of an earlier release could take the lock beside the one that passed it.

**Cost.** A replacement lists `+tmp` and reads the object once more. Two writers can remove each other's files, and both then write again.

**Later.** Version 0.5 deletes the shared lock and its tests, because no version that takes the exclusive one may run beside it.
