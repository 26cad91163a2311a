# An older release's put destroyed a newer release's fields

**Found by** an independent model-run test of the tables.

**How it showed, and the causes.** `PutRecord` merges three JSON values: the stored one, the part of it that the program knows, and the new one.
In four cases it committed and lost data:

| Case | Cause | Fix |
| --- | --- | --- |
| The program clears the last known field of a struct with `omitzero` | Every omitted member counted as removed | The merge asks the codec whether `{}` at that path differs from no member. If it does not, the member is a struct, and its unknown fields stay |
| The program cannot decode the stored record | The put acted as `ReplaceRecord` | `ErrSchemaMismatch`, unless the new value has every stored member |
| An unknown field has the name of a member that the program reads elsewhere | Members were selected by name, at every depth | Each is tested at its own path |
| `map[string]float64` over large integers | Only types with a struct or an interface were merged | Every type with fields or elements is |

The search for the same kind found two more. A struct that is stored in another letter case, and whose known part was zero, lost its unknown fields when it was set.
So did the elements of an array with `omitzero`, which is now refused.

**Tests.** `table/newer_fields_test.go`: 16 of its 19 cases failed before.

**Cost.** A put of a map, slice or array now reads the old record in a table without indexes too: one round trip, and concurrent puts of the record conflict.
`ReplaceRecord` avoids that. If a type's own decoder refuses an empty object, the removal of such a value with unknown fields is refused.

**Rejected.** Trying each path in the whole record takes quadratic time when many elements of a map are deleted. The probes use a record with nothing but that path.
Deriving the answer from struct tags would repeat the rules of package json, and miss types that decode themselves.
