# A catalog that version 0.5 had filled refused writes

**Found by** a model-run test on real processes.

**Symptom.** Version 0.5 had stored nearly 1 MiB of definitions. Every write of 3 of its 20 tables then got `ErrTooLarge`.

**Cause.** The first write of a table [records the decoders](bug-untyped-write-repeats-unique-uuid.md) of every index on a string, and the members of its schema versions. The catalog had no room for them.

**Fix.** Above 896 KiB, a write records neither those members nor decoders that are all plain. Their absence only makes an untyped write stricter.

**What remains.** A decoder that is not plain, a schema version and a `float64` key are still recorded, because an untyped write is unsafe without them. They need a few bytes each.

**Test.** `TestFullCatalogAcceptsWritesOfTableWithoutNotation` failed before.

**Cost.** In such a database, the command line refuses a UUID in capitals in a plain field, and its puts get the highest schema version.
