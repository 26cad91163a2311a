# The probe of a numeric enum is a valid number

**Found by** an independent model-run test of 7816b8de.

**How it showed.** A type decodes numbers outside 10 to 3,600 as 60. A put of 60 over a stored 5 returned nil and changed nothing.
A put beside 250 ms that its type truncates to seconds got `ErrSchemaMismatch`.

**Cause.** To [spare types that allocate by a count](bug-put-refuses-computed-members.md), the probe was only 1,000 above twice the stored number. It was valid in the first type, and also truncated to 0 in the second.

**Fix.** A second pair of probes below 2^20 also counts. The put is refused if either pair decodes as the stored number does.

**Failed attempt.** Probing a type that writes numbers with 2^53 - 1 also accepted the truncated duration. But an independent test then hung in a decoder that loops, ran out of memory in one that allocates,
and lost a value whose type accepts 32,767 or converts the probe to -1. The refusal of the duration is [open](bug-put-refuses-former-notation.md).

**What remained.** A type that accepts a probe of each pair, such as 60 to 604,800, and has a default for small numbers looks like one that raises them to a minimum. It is a part of [the open bug](bug-put-stores-overwritten-field.md).
A decoder that allocates by its input still gets 699,050. With one that allocates its square, an independent test ran out of memory, and a put of 601 lists took 20 s instead of 0.1 s.
Smaller probes lose writes, as above. `TestPutPassesNoLargeNumberToDecoder` was an expected failure.

**Test.** Three cases of `TestPutProbesBeyondValidNumbers` failed before the fix, and the other two with the failed attempt.

**How it ended.** The [probes are deleted](schema-versions.md). `TestPutPassesOnlyStoredAndWrittenValuesToDecoder` records every input of the decoder.
