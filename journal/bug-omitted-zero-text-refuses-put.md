# A put was refused for a zero UUID that the type omits

**Found by** a model-run test on real processes.

**Symptom.** A release adds `omitzero` to a UUID or an enum with `MarshalText`. Each put of a record that has the stored zero text gets `ErrSchemaMismatch`, although the manual says that an omitted zero is kept.

**Cause.** The merge knew a zero by five literals, and not by the field's type.

**Fix.** Where one side lacks a member, the merge also compares the other with the encoding of the type's zero value, at any depth. The same rule decides whether an array element's `ID` is unset.
An unknown enum text that decodes as zero differs from that encoding, and is still refused.

**Rejected.** Using the type's zero where both sides have the member would keep a former notation such as `0` for good.

**Test.** `TestPutKeepsOmittedZeroOfTypeThatEncodesItself` fails without the fix.
