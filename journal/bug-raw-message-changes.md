# A json.RawMessage read back with other bytes

**Found by** an independent model-run test of the tables.

**How it showed.** `{"alert": "cpu > 90"}` read back as `{"alert":"cpu \u003e 90"}`, and nil as `null`. That breaks a digest, a signature or a test for nil.

**Cause.** The codec's round trip check compared normalized messages on purpose. The manual did not list that exception.

**Fix.** The codec and the merge of unknown fields no longer escape characters for HTML, so every compact message keeps its bytes. The check now compares
bytes. Package json always removes whitespace, and encodes nil and `null` alike, so those two get an `ErrInvalidArgument` that names the field and the remedy.

**Failed attempt.** [Accepting those two again](bug-raw-message-refused.md) brought the bug back, and was undone.

**Test.** `TestRawMessageReadsBackAsWrittenOrIsRefused`. `TestJSONCodecAcceptsValuesThatRoundTrip` had required that the two changed values are accepted.

**Cost.** A program that stores indented or nil messages must compact them, and add `omitempty` or write `null`. A message with `<`, `>` or `&` is refused too if an enclosing
`MarshalJSON` escapes them, as `json.Marshal` does. Stored records read as before.

**Rejected.** Decoding `null` as nil would accept more programs, but change what existing records read as.
