# A later trim refuses the restore of an earlier instant

**Found by** a model-run test of the operator's tools. It is open.

**Symptom.** `restore --as-of` was refused because retention had removed one lease renewal that was written after the instant. The error said that a part of the state had been removed.

**Cause.** A floor says by when the removed versions had ended, and not when they were written. The backup cannot tell such a version from one that was current at the instant.

**What changed.** The error now says that the backup cannot show whether the state is complete, and names the kind of removal.

**Failed attempt.** Each trimmed floor stored the lowest timestamp of a removed version, in heads and exports, and a restore ignored a floor whose versions were all later than the instant.
The expected failure then passed, because its policy has removed nothing before. Two workloads of 40 instants each, with a policy that had, gained nothing:

| Keys under the policy | Instants with a removed version | Instants with a complete state | Refused with the attempt |
| --- | --- | --- | --- |
| One that is rewritten | 40 | 0 | 40 |
| Short-lived ones | 11 | 29 | 40 |

So the refusal is right for a lease that was held at the instant. To accept the 29, a floor would need every interval in which no removed version was current, and that list grows with the removed versions.

**Rejected,** by reasoning. A restore that omits the keys under the floor would not be the state at that instant.

**Test.** `TestLaterTrimRefusesNoRestoreAsOf` is expected to fail.
