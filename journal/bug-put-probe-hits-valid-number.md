# The probe of a numeric enum is a valid number

**Found by** an independent model-run test of 7816b8de.

**How it showed.** A type decodes numbers outside 10 to 3,600 as 60. A put of 60 over a stored 5 returned nil and changed nothing.
A put beside 250 ms that its type truncates to seconds got `ErrSchemaMismatch`.

**Cause.** To [spare types that allocate by a count](bug-put-refuses-computed-members.md), the probe was only 1,000 above twice the stored number. It was valid in the first type, and also truncated to 0 in the second.

**Fix.** A type that writes a number is probed with 2^53 - 1. Any other probe is at least 2^20 - 1, or the largest value of a smaller integer type.

**What remains.** A type that accepts every large number and has a default for small ones looks like one that raises them to a minimum. It is a part of [the open bug](bug-put-stores-overwritten-field.md).

**Test.** The four cases of `TestPutProbesBeyondValidNumbers` failed before the fix.
