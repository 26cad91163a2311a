# A put was refused for a computed member, or for another notation of zero

**Found by** an independent model-run test of the [refusal of enum defaults](bug-put-of-default-is-dropped.md), before any release had that.

**How it showed.** Every put of a record got `ErrSchemaMismatch` if its `MarshalJSON` added a member whose value had changed, or its `UnmarshalJSON` raised `Schema` from `v1` to `v2`.
So did a put over `0.00`, `"VIEWER"` or a blank that the type trims, and a change of a 41 kB record whose `[]int` had become `[]byte`. A put of a default was still dropped for an enum that is numeric or has `omitempty`.

**Cause.** The merge probed the whole record with an invalid string. A member that the type ignores or overwrites decodes alike for every value, and so looked like an enum. Any scalar that decoded as zero counted too.

**Fix.** The merge follows the Go type of each value, and probes only a type that has its own decoder, alone, with an invalid string or number. Values that differ only in notation are known. Omitted fields get the same check.
An array whose bytes equal the written base64 needs no probe.

**Wrong guess.** The first fix passed a huge number to every decoder. An independent test ran out of memory in a list that reads a former count, and got refusals for a bit mask and a boolean. Probing only integer types then missed wrapped enums and those that write names, as a second test showed. Asking first for the next number missed an enum with a gap, and still ran out of memory in a bitmap. Now [two distant probes](bug-put-probe-hits-valid-number.md) decide. Any string that a decoder turns into `""` or `null` counts as unknown.
That test also found defaults dropped in an omitted struct and in an array of fixed length, and unknown values lost with the option `string` and in a type that rejects malformed names. `TestPutDetectsEnumValuesByType` has these cases.

**Rejected.** Reverting the refusal alone keeps the stale computed member. Asking whether any value of a member changes the decoding needs a valid name of the enum, which the merge does not have.

**Cost.** A default that an enclosing type sets [is stored](bug-put-stores-overwritten-field.md), as in version 0.3. A former name of an enum's default cannot be told from an unknown name, and is refused.
A changed former form that is not a byte slice is still refused once the record's probe limit is used up.

**Tests.** `TestPutReplacesComputedMembers`, `TestPutReplacesOtherNotationOfDefault`, `TestPutRefusesOmittedOrNumericDefault` and `TestPutChangesArraysThatBecameByteSlices` failed before the fix.
