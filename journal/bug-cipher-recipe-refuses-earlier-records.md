# The recipe's codec could not read earlier records

**Found by** a model-run test on real processes. Version 0.5 passes.

**Symptom.** With `EncryptingCodec`, a release that adds `omitzero` to a time or a UUID, or changes the letter case of a JSON name, gets `ErrSchemaMismatch` for every earlier record.

**Cause.** A regression. To find unknown fields inside a type with `UnmarshalJSON`, the codec required each stored member in the round trip, by its exact name, unless it was one of four zero literals.

**Fix.** Names match in any letter case, as in `encoding/json`. For a text that the round trip lacks, the codec decodes the value again with an array in its place. A type reads the member if it refuses that, and treats the array and the text alike under an unknown name.

**Wrong guess.** That the refusal alone proves it. An independent test lost a field through a type that decodes into `map[string]string`, and so refuses an array under any name.
The second version required that the type accept the unknown name, and so refused the records of a strict decoder.

**Rejected.** Removing the check lets an older release drop a newer one's field again. Reflection alone does not find the fields inside `UnmarshalJSON`, which is the case that needs the check.

**Cost.** Three more decodings for each omitted zero text, until the record's next put.

**Test.** `TestEncryptingCodecRefusesFieldInsideOwnDecoder` has five more cases. Two fail without the fix, and one with each of its first two versions.

## Is one simpler rule right?

No. The probe could not read an omitted zero through a map, nor a number under a former name. Version 0.5 reads both. Nine cases of decoders with maps and former names gave these counts of wrong refusals. No rule lost a field.

| Rule for a scalar that the round trip lacks | Wrong refusals |
| --- | --- |
| The probe, for texts | 4 |
| It is a zero text | 3: every former name |
| Its removal changes the round trip | 3, and two earlier cases: an omitted zero changes nothing |
| Either of those two | 1: a former name beside the new one, which the probe reads. A decoder or encoder that is not deterministic would pass every unknown field |
| **The probe for every scalar, or it is the zero of a field of that name in the Go type** | 1. Chosen, because it refuses nothing that was read before |

A decoder that reads a zero and one that ignores it give the same value, so only the type can tell them apart. `TestEncryptingCodecReadsMembersThatDecoderReads` has the cases, and three failed before.

**Open.** A former name is refused if the type decodes through a map, or if its value is an object or an array. `TestEncryptingCodecReadsFormerNameThroughMap` is expected to fail. A third rule would read it, at the risk of a lost field where a refusal loses nothing.
