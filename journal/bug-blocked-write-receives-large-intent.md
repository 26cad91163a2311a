# The reply to a write can carry a whole large intent

**Open.** A model-run review found this remainder of [the large transaction that stopped reads](bug-large-intent-stops-reads.md).

**How it shows.** Beside a pending intent of 1 MB, four blocked range deletions caused 4 MB of peer traffic. Four commits in two partitions whose keys enclosed the intent caused 1 MB.
All of them committed. Closures that rewrite single keys caused under 130 kB, and the view of a turn covers only one key.

**Cause.** `serveRequest` sends every write of the intent in the request's extent, without the limit that reads have.

**Why it is open.** No fix has been tried. A caller takes a reply without a view for `ErrNoOwner`, so the check that reads use would discard the outcome of an applied request.
A narrower view is the likelier fix, but the handling of blockers and resolutions reads that view, and needs a review first.

**Test.** `TestBlockedRangeDeletionDoesNotReceiveLargeIntent` is an expected failure.
