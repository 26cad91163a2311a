# The recipe's encrypting codec dropped a newer release's field

**Found by** a model-run test on real processes.

**Symptom.** An older release read and put a record, as the recipe says, and lost a field of a nested type that has `UnmarshalJSON`.

**Cause.** `DisallowUnknownFields` does not apply inside such a type.

**Fix.** The codec encodes the decoded value again, and refuses it if a stored member or element is missing.

**Test.** `TestEncryptingCodecRefusesFieldInsideOwnDecoder`.

**Cost.** One more encoding and two more decodings for each read. A decoder that reads a former field name is refused.
