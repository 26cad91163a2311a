# Closures of a hot record got "a partition is overloaded" at once

**Found by** the measurements for [the writers of a quota](bug-quota-writers-collapse.md). 300 store-only writers on three instances rewrote one record, and inserted one in another partition.
Four runs of a batch of at most 20, of 10 s of virtual time each, had 2 to 22 immediate refusals. A longer one had 119.

**Cause.** A racer's Prewrite carries the Resolves of the conflicting attempts that have ended. An instance runs a hundred chained closures at once, and each queued the same 200 Resolves.
That passed the instance's limit of 16,384 queued requests, so it refused writes to every partition.

**Fix.** Only a run without a predicted version carries them. 36 runs then had no refusal.

**Test.** `TestOnlyFirstRunOfChainResolvesEndedAttempts`.
