# Outages and overloads end commits with unknown outcomes

**Open.** [Refusing commits earlier](stuck-owners.md) made this rarer in an overload. No further fix was attempted.

**Found by** the model-run benchmarks with faults.

**Symptom.** In peer mode, a commit that begins just after the store has stopped answering ends with `ErrUnknownOutcome`, and not with `ErrRetryable`.
In overloads at full load, so did 2% of the failed publishes in peer mode, and 10 to 23% in store-only mode. Each is still applied entirely or not at all.

**Cause.** An owner has its head in its cache, so the first store request of a commit is the PUT that applies it. Without a reply, nobody can tell whether that
has taken effect. A GET before each PUT would add a round trip to every commit, and would not help one whose PUT is in flight when the outage begins.

**Test.** `TestCommitDuringStoreOutageHasKnownOutcome` is an expected failure.
