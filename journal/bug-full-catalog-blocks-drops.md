# A full catalog refused `DropTable`

**Found by** a model-run test on real processes.

**Symptom.** At 1 MiB of definitions, a drop got `ErrTooLarge`.

**Cause.** The catalog is one value, and a drop first adds a member to it.

**Fix.** New tables and indexes are refused above 896 KiB, with an error that names the limit. A catalog that version 0.5 has filled is stored without its zero members when it would not fit.

**Test.** `TestFullCatalogRefusesOnlyNewTablesAndIndexes` failed before.

**Cost.** An eighth fewer definitions.
