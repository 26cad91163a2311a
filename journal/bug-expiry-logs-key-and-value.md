# Logs had a record's key and value, and an error had a URL's token

**Found by** a model-run test of version 0.5.

**Symptom.** The expiry logged the key of a record that it could not decode, and the text of the field. A refused S3 endpoint was printed with its query.

**Cause.** The log got the whole text of a background error, less one pattern. That text can come from any layer, and from the application's own decoders and index functions.

**Fix.** `failure.FormatForLog` walks the error's tree, and keeps only what is known to be safe: error classes, constant messages, the cause of a delay, and failures of objects and connections, without the query of any URL.
Any other error contributes its Go type. The logs of sweeps, copies and promotions use it too. The other calls of the logger were read: they have addresses, object names, durations, stacks, and the names of tables, indexes, jobs and policies.

**Rejected.** Removing quoted strings misses numeric keys and the application's own messages.

**Cost.** The log lacks the context that wrappers add. The expiry names its table instead, and `ApplyExpiry` returns the whole error.

**Tests.** `TestExpiryLogsNoKeyOrValue`, `TestRefusedURLIsReportedWithoutItsToken`, and `TestFormatForLogOmitsKeysValuesAndCredentials`, which replaces the test of the pattern.
