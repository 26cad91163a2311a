# The reply to a write can carry a whole large intent

**Found by** a model-run review, as a remainder of [the large transaction that stopped reads](bug-large-intent-stops-reads.md).

**How it shows.** Beside a pending intent of 1 MB, four blocked range deletions caused 4 MB of peer traffic. Four commits in two partitions whose keys enclosed the intent caused 1 MB.
All of them committed. Closures that rewrite single keys caused under 130 kB, and the view of a turn covers only one key.

**Causes.** `serveRequest` sent every write of the intent in a blocked request's extent, without the limit that reads have. The requests for advisory locks and for the hold
of large uploads asked for all intents of the head, and discarded that view.

**Fix.** Above 256 KiB, the reply to a blocked request has only the first key of each large intent. Its outcome names the blocker, and the caller uses the view only to select whom to wait for.
The head checks the request again. The two other requests ask for their routing key alone.

**Rejected.** A reply without a view, as for reads. A caller takes that for `ErrNoOwner`, and would discard the outcome.

**Test.** The three cases of `TestRepliesToWritersOmitLargeIntent` failed before the fix, that of the locks in 9 of 10 runs. Four writers now cause under 60 kB.

**Cost.** A request that several large intents block may wait for them one after another, and does not learn that its keys are contended.

**Not changed.** Requests that advance a clock, raise a fence or store a barrier use their reply's view, and still ask for all intents. No write that I tried sent one.
