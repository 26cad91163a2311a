# A nil or indented json.RawMessage was refused

**Found by** a model-run review of [the fix for changed messages](bug-raw-message-changes.md).

**Symptom.** A put of a record with an unset `json.RawMessage`, or one with a space after a colon, got `ErrInvalidArgument`. The second release accepts both, so an upgrade broke working programs.

**Cause.** The round trip check compared the bytes of a message.

**Fix.** It compares the normalized JSON again, and the manual lists that difference.

**Tests.** `TestRawMessageIsStoredInCompactForm` and `TestJSONCodecAcceptsValuesThatRoundTrip` fail without the fix.

**Cost.** As in the second release, a message reads back without its whitespace, and nil as `null`. A digest or signature of such bytes needs `[]byte`.
