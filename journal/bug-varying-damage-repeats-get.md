# Replies with varying damage were fetched for ever

**Found by** a model-run review of [the retry of damaged replies](bug-damaged-reply-is-not-retried.md).

**Symptom.** A store that returned two damaged copies of an object in turn never gave `ErrCorrupt`. The reader of a backup's segments repeated its GET without a delay or a limit.

**Cause.** Both loops compared a damaged body only with the previous one.

**Fix.** They compare it with all earlier ones. The reader of segments backs off, and fails after 10 different bodies. `storeio` already backed off, and ends with its context as in an outage.

**Test.** `TestVaryingDamageEndsRead` fails without the fix.

**Cost.** 20 ms before the second GET of a damaged segment.
