# A wrong advertised address was no longer logged

**Found by** a model-run test of the faults that comparable systems have reported.

**Symptom.** An instance advertised the address of another member, and logged no warning. Version 0.2 did.

**Cause.** The warning followed a suspicion. Since two members share one connection, the others reach such an instance over the connections that it has dialed.

**Fix.** Two seconds after its start, an instance dials its own advertised address, and logs the warning unless its own key answers.

**Test.** `TestMemberWarnsIfItsAdvertisedAddressReachesAnother` failed before the fix.

**Cost.** One handshake per start. A network that does not route an instance's address back to itself causes one needless warning.
