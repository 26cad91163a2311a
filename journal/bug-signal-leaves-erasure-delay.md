# A terminated backup kept delaying erasures

**Found by** a model-run test of backups.

**Symptom.** After SIGTERM to `ledger backup`, erasures waited for 63 s.

**Cause.** A cancelled call releases its delay, like its protected timestamp, in the background. The command closed the database with the cancelled context, which stopped that work.

**Fix.** Every command gives `Close` its 3 s after a signal too.

**Test.** `TestCanceledCommandReleasesErasureDelay` fails without the fix.

**Cost.** An interrupted command can take up to 3 s longer to end. A second signal ends it at once.
