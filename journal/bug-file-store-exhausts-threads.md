# A retention pass on a file store ended its process

**Found by** a model-run repetition of the case of [a removal during a backup](bug-removal-aborts-history-backup.md), on a busy machine.

**Symptom.** A process that had trimmed 200,000 versions died with "thread exhaustion".

**Cause.** It reclaimed the replaced nodes with about 10,000 concurrent PUTs. Each took a thread in a system call. Most were listing the temporary files of all the others.

**Fix.** A file store runs 128 PUTs at a time. The others wait without a thread, and end with their context.

**Test.** `TestBurstOfPutsTakesBoundedThreads` fails without the fix.

**Cost.** A commit's PUT can queue behind a burst of others.
