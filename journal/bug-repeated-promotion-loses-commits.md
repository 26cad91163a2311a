# A repeated promotion lost commits

**Problem.** `ledger promote` was killed after it had sealed the last pass. The operator turned the primary's read-only mode off, committed, and promoted again.
The repetition trusted the seal's flag, reported a lossless promotion without that commit, and left the primary writable. It did so in 5 of 5 runs with real processes.

**Fix.** The seal stores the version of the primary's read-only fence, read before the last pass. The promotion compares it directly before it stores the final checkpoint, which also covers a paused call.
A check that the primary is read-only would not do, because the mode may have been turned off and on again.

**A false refusal followed.** Setting the mode again also changed the version, so one of two concurrent promotions could refuse the other's seal. Turning on a mode that is already on now keeps the version.

**A planned promotion cannot finish a forced one.** A forced seal has no version, and the primary may have later commits. Only `--force` finishes it. `ledger standby` shows either seal.

**Cost.** Two more reads of the primary's heads. A forced repetition of a sealed promotion no longer reports that it was lossless.
