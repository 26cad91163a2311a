# An import without `--overwrite` replaces a loaded value

**Found by** an independent model-run test of the operator's tools. No release has it.

**How it showed.** In a database that had been loaded from plain lines and restored without history, an import gave `slug/production` to another team and deleted `slug/staging`, with status 0.

**Cause.** An import finds its own transactions in the history of its progress record. Since 84efa942, each history of such a database starts with a gap, whose transaction ID is zero. So is the ID of a loaded value.

**Fix.** A value with the zero ID is never the import's own. A tenant import compares only IDs that it has generated, and `LoadLegacyImports` takes only flagged versions, so neither has this mistake.

**Cost.** None.

**Test.** `TestLiveImportKeepsLoadedValueWithoutTransactionID` failed before the fix.
