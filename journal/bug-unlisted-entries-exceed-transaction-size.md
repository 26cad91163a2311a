# A tenant of version 0.1 could be neither deleted nor erased

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Version 0.1 had stored 200 records of a tenant, whose titles of 400 bytes had an index of their prefixes. `delete-parent` and
`erase-parent` ended with "the transaction writes more than 16777216 bytes", and all records stayed. Version 0.3 has this bug too.

**Cause.** `scanBatchBoundaries` counted only the index entries that manifests list, and version 0.1 wrote no manifests.
The transaction also deletes the unlisted entries, which it finds with a scan of the index.

**Fix.** `scanBatchBoundaries` counts those entries too, with the same cached scan. It does so only for records that precede the call,
because `hasLaterBatch` must predict its result for later values, or a refusal could follow a deletion.

**Rejected.** Halving a batch after `ErrTooLarge` would leave up to 16 MiB of intents in one head, and needs a second rule for a pending key in
each batch. Choosing filters more often would not cover the calls that cannot use them.

**Wrong guess.** A first test stored the index values in the records. It passed without the fix, because the limit of 8 MiB of reads cut the batches.

**Test.** `TestParentWithUnlistedEntriesAboveTransactionSizeIsRemoved`.

**Cost.** Such a tenant now takes as many transactions as one with manifests. `delete-parent` of 100 of those records took 3.8, 4.6 and 4.4 s
instead of 3.1, 3.7 and 3.8 s, in alternate runs on the file store of a busy machine. By the code, a tenant with over 64 MiB of unlisted
entries in one index needs about twice as many scans of it, unless filters delete them.

**Limit.** By the code, the entries of a single record must still fit in one transaction, with or without a manifest.
