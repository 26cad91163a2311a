# The recipe's codec could not read earlier records

**Found by** a model-run test on real processes. Version 0.5 passes.

**Symptom.** With `EncryptingCodec`, a release that adds `omitzero` to a time or a UUID, or changes the letter case of a JSON name, gets `ErrSchemaMismatch` for every earlier record.

**Cause.** A regression. To find unknown fields inside a type with `UnmarshalJSON`, the codec required each stored member in the round trip, by its exact name, unless it was one of four zero literals.

**Fix.** Names match in any letter case, as in `encoding/json`. For a text that the round trip lacks, the codec decodes the value again with an array in its place. A type reads the member if it refuses that, and treats the array and the text alike under an unknown name.

**Wrong guess.** That the refusal alone proves it. An independent test lost a field through a type that decodes into `map[string]string`, and so refuses an array under any name. Such a type still cannot read a zero text that it omits.
The second version required that the type accept the unknown name, and so refused the records of a strict decoder.

**Rejected.** Removing the check lets an older release drop a newer one's field again. Finding the field by reflection does not work inside `UnmarshalJSON`, which is the case that needs the check.

**Cost.** Three more decodings for each omitted zero text, until the record's next put.

**Test.** `TestEncryptingCodecRefusesFieldInsideOwnDecoder` has five more cases. Two fail without the fix, and one with each of its first two versions.
