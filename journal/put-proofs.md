# What a put and an untyped write can prove

**Problem.** The [comparison of three values](schema-versions.md) was right for one put of an object by a typed program. Model-run tests lost data with two puts, a scalar, equal array elements and the command line.
The options below were compared by the tests that each would pass. None of the rejected ones was timed.

## Several writes in one transaction

The rule is that they store what separate transactions would. `TestWritesOfOneTransactionEqualSeparateOnes` checks that.

| Option | Result |
| --- | --- |
| Merge only the last put, with the write before it | Loses what the stored record had. A pointer that one put removes and the next adds would inherit unknown members |
| Merge in each call of `PutRecord` | Reads the old records one after another |
| Keep a list, and merge it at the commit or before a read through another declaration | Chosen. A read through the same declaration needs no merge, because the result decodes as the put does |

## Equal array elements

The first fix refused every rise in the count of equal elements. That refused a plain append, which an existing test requires. An append is now taken as one, although an insertion before an equal last element looks the same; no member is lost either way.
An element that is changed into the former value of another, while that is changed too, still looks like a move. Only a key field can tell those apart.

## Writes without the Go type

| Option for the schema version | Result |
| --- | --- |
| The highest possible version | No later `WithSchemaVersion` could migrate the record |
| The old record's version | The former rule. It is too low for a new notation, and an insert has no old record |
| The table's highest version, from the catalog | Chosen. A value in a former notation causes a refusal instead of a loss |

| Option for an indexed field with its own decoder | Result |
| --- | --- |
| Refuse every change | The command line could insert no record with a UUID or an enum |
| Index the decoded value | Needs the Go type in every writer, which declared indexes exist to avoid |
| Accept only texts that are known to be canonical | Chosen. The UUID rule calls the type's encoder once with a sample. No decoder receives made-up input |

Both facts are members of the catalog that version 0.5 ignores, so they need no format 4. That version drops them when it changes the catalog, and the next typed write that sees this restores them.
No fence announces them, so an untyped transaction reads the catalog.
