# An import took two zero UUIDs of a sparse index for duplicates

**Found by** a model-run test on real processes.

**Symptom.** `import-parent` into a database without the table returned a `UniquenessError`.

**Cause.** The import checked its records with a private catalog that did not know the database's format, so its new tables lacked their zero texts.

**Fix.** That catalog has the database's format.

**Test.** `TestImportCreatesSparseIndexWithZeroTexts` failed before.

**Cost.** No request.
