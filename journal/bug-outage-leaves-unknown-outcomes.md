# Outages and overloads end commits with unknown outcomes

**Fixed, except for the commits in the first PUT,** whose outcome no protocol can know.

**Found by** the model-run benchmarks with faults.

**Symptom.** In peer mode, a commit that begins just after the store has stopped answering ends with `ErrUnknownOutcome`, and not with `ErrRetryable`.
In overloads at full load, so did 2% of the failed publishes in peer mode, and 10 to 23% in store-only mode. Each is still applied entirely or not at all.

**Cause.** An owner has its head in its cache, so the first store request of a commit is the PUT that applies it. Without a reply, nobody can tell whether that
has taken effect. A GET before each PUT would add a round trip to every commit, and would not help one whose PUT is in flight when the outage begins.

**A second cause.** That explains only one PUT per head. All the commits that were queued behind it ended in doubt too, because a caller that timed out could not tell them from those in the PUT.
Every 10 s the writer also sent a new PUT with its whole queue.

**Fix.** A request of which no copy has left the instance can be withdrawn from the queue. A local caller does that at its deadline, and an owner two slow round trips before, so that its refusal arrives.
After a PUT has timed out, the writer sends no other until a GET has succeeded. Refusing at half of the time was rejected: a split on a slow store delays writes by 2 to 3 s, and those then succeed.

**Test.** `TestOnlyFirstPutsOfStoreOutageHaveUnknownOutcome` replaces an expected failure that asked for a known outcome of the first commit. Of 150 commits in an outage of 15 s, one per instance may be in doubt.
