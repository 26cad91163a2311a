# A later trim refuses the restore of an earlier instant

**Found by** a model-run test of the operator's tools. It is open.

**Symptom.** `restore --as-of` was refused because retention had removed one lease renewal that was written after the instant. The error said that a part of the state had been removed.

**Cause.** A floor says by when the removed versions had ended, and not when they were written. The backup cannot tell such a version from one that was current at the instant.

**What changed.** The error now says that the backup cannot show whether the state is complete, and names the kind of removal.

**Rejected,** by reasoning. The lowest timestamp of a removed version, stored in the floor, helps only until the policy has once removed an older version.
A restore that omits the keys under the floor would not be the state at that instant.

**Test.** `TestLaterTrimRefusesNoRestoreAsOf` is expected to fail.
