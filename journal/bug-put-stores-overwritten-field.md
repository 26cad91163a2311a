# A put stores the default with which a struct's decoder has overwritten a field

**Fixed.** **Found by** an independent model-run test of unknown fields.

**How it shows.** A newer release stores the role `owner`. An older one, whose record's `UnmarshalJSON` turns unknown roles into `viewer`, reads the record and puts it. The store then has `viewer`, which is what the put wrote.

**Attempt.** Probing the whole record with an invalid value refused this put. It also [refused every put](bug-put-refuses-computed-members.md) of a type that upgrades its `Schema` member in decoding, which works in version 0.3.

**Why no fix can serve both.** `if r.Role != "editor" { r.Role = "viewer" }` and `if r.Schema != "v3" { r.Schema = "v2" }` are one function but for their constants. The first put must be refused and the second must succeed, and nothing in the types or the record says which is which.
The refusal therefore applies only where the type of the field itself decodes the default.

Three kinds of such a type go unnoticed as well. An unknown `M` with the default `m` looks like `VIEWER` in an enum that ignores letter case.
An enum that rejects malformed names and writes its default as neither `""` nor `null` looks like a type that strips letters from its input.

In an enum that reads numbers and writes strings, an unknown number just below a known one looks like the number of the default.

**Test.** `TestPutKeepsEnumValueThatItsStructOverwrites` was an expected failure.

**How it ended.** Both puts are refused, and the program that means the change [declares a schema version](schema-versions.md). `TestPutKeepsEnumValueThatItsStructOverwrites` passes.
