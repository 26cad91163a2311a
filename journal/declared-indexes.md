# Declared indexes

**Problem.** An index function is opaque, and [no sample proves two functions equal](bug-changed-index-function.md). Nothing without the application's code could build, verify or maintain an index either.

**Decision.** An index is a list of field paths with transforms. `internal/format/indexfield` evaluates it on the stored JSON. Its text, such as `fields=key0,value.emails[]|lower@1`, is appended to the definition that the catalog already compares.

| Question | Chosen | Rejected, without a trial |
| --- | --- | --- |
| How to name a field | A path of Go names, checked against the types at declaration | A selector such as `func(m *Member) *string`. The compiler checks it, but finding its field means calling it on a made-up value, and it cannot express "each element" |
| Typed or stored values | One evaluator on the stored JSON, also in typed programs | Reflection on the decoded value. It would disagree with the command line wherever a decoder sets a default |
| Transforms | Built in, versioned, and restricted to Unicode 15.0. A test has the digest of their results for every character | `strings.ToLower` alone, whose tables change with Go. Registered functions, which are opaque again |
| Lookups | They get the transforms too | Leaving that to the caller, so that `Ada@example.com` silently misses |
| Several slices in one index | Refused. Fields of one slice come from the same element | Their cross product, which has pairs that no element has |

## Beside version 0.4

Version 0.4 keeps a definition as an opaque string, and refuses to write a table whose definitions differ from its own. It therefore cannot corrupt a declared index, and no finalization is needed.
A separate catalog field would have been lost whenever version 0.4 rewrote the catalog, and its function would then have bound to the index.

## Converting a function index

A second index under a new name works, but needs three deployments and a rebuild, and the example service could not have dropped its functions while it rolls from version 0.4.
With `WithFunctionConversion`, the declaration binds to the function's definition, and is sampled as a function is. `BuildIndex` stores the intent, fences the function's writers, verifies one snapshot, and replaces the definition.
Verifying before the fence would miss a record that an older release commits in between. The intent is a catalog field that version 0.4 drops, so this step waits for finalization.
Converting without the option was rejected: a declaration with other results would pass unnoticed until `BuildIndex`.

## Cost

Not measured yet. `BenchmarkPutWithIndex` in package `table` compares a put under both kinds of index.
