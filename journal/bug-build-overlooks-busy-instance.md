# `BuildIndex` locked out a busy instance that had only read the table

**Found by** a model-run test on real processes.

**Symptom.** A canary built its index beside an older instance that had not written that table since its start. Its next write was refused.

**Cause.** An instance announced only the tables that it had written.

**Fix.** Once it uses a table in a read-write transaction, it also announces those that it reads. A build ignores an instance that lacks one of the stored indexes, which cannot write anyway. An instance that only reads stays silent: it may have no credentials to write, and would delay every build for good.

**Test.** `TestBuildWaitsForWriterThatHasOnlyReadItsTable` failed before.

**Cost.** A build also waits for a service that writes other tables and only ever reads this one, until that declares the index or `RefuseOlderWriters` is set.
