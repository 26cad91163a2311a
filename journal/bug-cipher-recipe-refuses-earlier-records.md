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

No. The probe cannot read an omitted zero through a map, nor a number under a former name. Version 0.5 reads both. Nine cases of decoders with maps and former names gave these counts of wrong refusals. No rule lost a field in those cases.

| Rule for a scalar that the round trip lacks | Wrong refusals |
| --- | --- |
| **The probe, for texts** | 4. Kept |
| It is a zero text | 3: every former name |
| Its removal changes the round trip | 3, and two earlier cases: an omitted zero changes nothing |
| Either of those two | 1: a former name beside the new one, which the probe reads. A decoder or encoder that is not deterministic would pass every unknown field |
| The probe for every scalar, or it is the zero of a field of that name in the Go type | 1. Built in a6e4ff69, and reverted |

**Failed attempt.** The last rule turned refusals into losses, as a model-run test on real processes showed:

| Stored value | What an older release's get and put did | Cause |
| --- | --- | --- |
| `{"State":"enabled","Endpoint":{"Port":443,"State":"disabled"}}` | It dropped the inner `State` | Reflection matched the name at any depth, and the outer field's zero has that text |
| `{"80":5,"443":7}`, through `map[int]int` | It dropped `443` | The decoder refuses the probe's unknown name with any value, like a strict one. [Texts have this fault too](bug-cipher-recipe-drops-member-of-typed-map.md) |
| 2,000 elements with a renamed number, 38 KB | It took 15 s | Three encodings and decodings of the record for each member |

The wrong guess was that nine cases cover the decoders. A decoder that reads a zero and one that ignores it give the same value, and each rule that told them apart had a counterexample. A refusal loses nothing, so no further rule was tried.
`TestEncryptingCodecReadsMembersThatDecoderReads` has both losses, and fails with that rule.

**Open.** The codec refuses an omitted zero text if the type decodes through a map. It refuses a former name if the type decodes through a map, or if the value is not a text. Version 0.5 reads them all. `TestEncryptingCodecReadsEarlierRecords` is expected to fail.
