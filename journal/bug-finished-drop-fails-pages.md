# An instance reported a finished drop as running

**Found by** an independent model-run test of the clients.

**How it showed.** After another process had completed `DropTable`, an instance's first `ListPage` of an index, and its `DropIndex`, kept failing with "is being dropped".

**Cause.** Both trusted the cached catalog to have the table. Their edit then found none, and a failed edit does not replace the cache.

**Fix.** The first edit of a schema change loads the current catalog, and the first cursor reloads it after that error.

**Test.** `TestOutdatedCatalogReportsNoFinishedDrop`.

**Cost.** One catalog read in `BuildIndex` and `DropIndex`.
