# A second signal could lose the token of an unknown outcome

**Found by** a model-run review of the [fix that lets `Close` continue after a signal](bug-signal-leaves-erasure-delay.md).

**Symptom.** An interrupted commit printed nothing for up to 3 s. A second Ctrl-C in that time ended the process without the token for `ledger resolve`.

**Cause.** A command printed its error only after it had closed the database.

**Fix.** `runWithDatabase` prints the error before `Close`.

**Test.** `TestTokenIsPrintedBeforeDatabaseIsClosed` fails without the fix.

**Cost.** None.
