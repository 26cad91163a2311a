# The recipe's codec drops a text that a map with typed keys decodes

**Found by** a unit test, which varied a loss that a model-run test had shown for numbers.

**Symptom.** A type's `UnmarshalJSON` decodes through `map[int]string`, and keeps only the keys that it knows. `EncryptingCodec` accepts `{"80":"a","443":"b"}` for a type that knows only `80`, so a put drops `443`.

**Cause.** [The probe](bug-cipher-recipe-refuses-earlier-records.md) takes a member for read if an array is refused in its place, and an unknown name fares alike with the array and the text. This decoder refuses that name with any value, as a strict one does.

**Open.** The probe's second version excluded both kinds of decoder, and so refused every earlier record of a strict one with an omitted zero. Its fourth lost more fields, and was reverted.
A decoder that returns an error for an unknown key is safe. `TestEncryptingCodecRefusesTextThroughIntegerMap` is expected to fail.
