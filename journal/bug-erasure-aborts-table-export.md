# An erasure aborted `ledger table export`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The command failed with "history is unavailable" if a record that it had not reached was erased.

**Cause.** It streamed one snapshot at the speed of its reader, and could not take back its output.

**Fix.** Without `--as-of`, it writes to a temporary file, and starts again with a later snapshot after a removal, up to 32 times.

**Tests.** `TestTableExportStartsAgainAfterErasure` fails with a single attempt.

**Cost.** The temporary file has the size of the output, which starts only when the scan has ended. From its third attempt on, the command [delays erasures](bug-export-repeats-beside-erasures.md) if it has write permission.
