# `store cluster` did not sync its `ports` file

**Found by** an independent model-run reading of the stand-in. It was not reproduced with a power loss.

**Cause.** Every start truncated and rewrote the file without a sync. An empty file makes the next start draw new ports, which changes the store URL.

**Fix.** A synced temporary file replaces it. Pebble syncs the parent of each node's directory when it opens, which is before the URL is printed.

**Test.** `TestRestartReplacesPortsFileAtomically` checks the replacement. No test observes the sync.

**Cost.** One sync per start.
