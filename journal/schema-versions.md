# Puts compare three values, and records store a schema version

**Problem.** A put must not destroy what another release stored. Version 0.4 learned what a type knows by calling its decoder with made-up input. Five rounds of fixes each traded a loss for a refusal:
[an overwritten enum](bug-put-stores-overwritten-field.md), [a shortened string](bug-put-drops-unread-elements.md), [refused notations](bug-put-refuses-former-notation.md),
[refused zeros](bug-put-refuses-omitted-zero.md), and [probes that exhausted the memory](bug-put-probe-hits-valid-number.md). A decoder that migrates `v1` to `v2` and one that loses `owner` to `viewer` are the same function. Only the programmer knows which it is.

**Decision.** `internal/format/recordvalue` compares the stored value, its round trip and the new value. It refuses what it cannot keep, and the programmer declares intended changes with `WithSchemaVersion`.
The codec receives only the stored value, the new value and the merged result. Reflection supplies the static facts: whether a member has a field, and whether that is a pointer.

## Where the version is stored

| Option | Result |
| --- | --- |
| In the manifest | Not built. A table without indexes would get a second key per record, and tenant exports, restores and bulk loads, which recompute manifests, would each need code to carry it |
| A reserved member of the JSON object | Not built. Arrays have no members, and a map type would decode it |
| An envelope, `{"$ledger_schema":2,"value":...}` | Chosen. Every copy of a value has it, an export stays JSON, and one call in `decodeRecord` hides it. It costs 29 bytes per versioned record. A value that starts like an envelope gets one of version 0 |

Version 0.4 would misread an envelope, so such a write gets `ErrUpgradePending` before finalization. Writing the record without its version was rejected: a release with the same version would later overwrite an unknown value in a named field.

## Rules that avoid false refusals

- **Unchanged scalars** are kept only if a typeless test proves the difference harmless: one number, instant or duration, or the nearest float. Keeping every unchanged scalar [drops a deliberate write of a default](bug-put-of-default-is-dropped.md).
- **Randomized encodings.** A ciphertext differs in every round trip. After a refusal, a second round trip of the stored value shows which scalars those are.
- **Changed array elements** have no identity in JSON, so version 0.4 refused them for good once a field was removed from the element's type. Matching by position or similarity would move one user's unknown `IsAdmin` to the user who replaces them.
  The key is therefore declared by a tag, with the defaults `ID` and `Name`. A default key only matches: a missing one may be a rename, and is refused.
- **Explicit zeros** of an unidentified element go to the nearest added element. That guess cannot contradict the program, whose value is zero there too.

**Wrong guesses.** The first merge took an omitted Go array for a removed one, and dropped the unknown members of its elements. The generated test of type shapes failed 625 times. It also dropped a skipped element from a list inside a list.

**Cost.** Decoders that normalize or migrate, such as one that trims or lower-cases, now need a schema version for records in the old form. Version 0.4 accepted about 20 such cases of the tests; `checkPutNeedsVersion` has each.
An element whose `ID` the program reassigns passes its unknown members to the new holder of that ID.
