# An idle handshake lasted 10 s instead of 3

**Found by** an independent model-run test of peer mode.

**Symptom.** A connection to the peer port that sent nothing stayed open for 10 s.

**Cause.** Commit 838aa3c raised the timeout, because the handshakes of a restarting fleet timed out and were repeated. It left the manual unchanged.

**Fix.** The behaviour is right, so the manual now states it. The count of waiting handshakes is limited separately.

**Test.** `TestManualStatesHandshakeTimeout` failed before the fix.

**Cost.** None.
