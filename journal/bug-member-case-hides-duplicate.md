# A member in two letter cases hid a duplicate

**Fixed.** `ledger table put users bob '{"email":"bob@test","Email":"alice@test"}'` gave the unique index `bob@test`, because the exact name won.
`encoding/json` takes the last member that matches in any letter case, so Go read `alice@test`, which another record held.

A comparison with the decoder found more of the kind. A repeated object is merged into a struct. A null after a value leaves a string unchanged. A repeated array reuses its elements.
A Go array drops further elements and pads missing ones. `"080"` is the map key 80. Invalid UTF-8 in a name becomes U+FFFD.

The evaluator now follows the list of values that the decoder would write to each variable. Every writer, build and verification uses it.

| Option | Verdict |
| --- | --- |
| Refuse every repeated member | Rejected: a type with the fields `limit` and `LIMIT` has stored both, and its successor could not be indexed |
| Store whether a sibling in another case exists | Needless: the declaration already refuses such a struct |
| Store which steps are pointers, maps or interfaces | Rejected: changing `string` to `*string` would change the definition, and stop a rolling deployment |
| Follow the decoder, and refuse only what depends on those kinds, such as `{"a":"x","a":null}` | Chosen. Two versions of a program could read that JSON differently, so no entry is right. No Go struct encodes it |

## Notation

`ledger table put` also accepted `"5"` for a summed `int`, and Go could not read that record. The definition now has `:quoted` for the JSON option `string`, and an untyped write must match it.
Builds, imports and restores still accept both notations, because a type with its own decoder may read a former one, and the number is the same.

**Limit.** No untyped writer can run `UnmarshalText` or `UnmarshalJSON`. A UUID in upper case is indexed as it is written, unless the field has a transform.
