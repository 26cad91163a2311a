# `ledger import` says "nothing was changed" after it has committed

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The input was truncated during an import, which had written 52,000 records. The message ended in "nothing was changed".

**Cause.** The command chose that text by the kind of error. The import reads its input again while it writes, so a syntax error can follow a commit.

**Fix.** The text appears only if the input has not passed its first check. After that, the message says that some records may have been imported.

**Cost.** A refusal between the check and the first write gets the cautious message too.

**Test.** `TestImportOfTruncatedInputDoesNotDenyItsCommits` failed before the fix.
