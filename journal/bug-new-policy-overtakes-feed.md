# A new retention policy destroyed a feed's backlog

**Found by** two independent model-run tests, of clients and of removals, on real processes.

**How it showed.** A feed was reading a backlog when an instance declared the first policy for its keys. It ended with `ErrHistoryUnavailable` after
about 4,300 of 40,000 changes.

**Cause.** A feed protected only the keys of stored policies, and looked again once a minute. A new policy runs its first pass at once.

**Fix.** A feed with keys outside all policies stores a shared protection with an empty range. The PUT that stores a new policy, or registers its first trim,
copies that to the policy's keys. The copy lasts until the feed has found the policy. The encoding is unchanged, and an earlier release ignores the empty range.

**Rejected designs.** A protection of each feed's own keys would make 40,000 feeds write one object. A fixed delay of the first pass would make the first
`ApplyRetention` of every program remove nothing.

**Test.** `TestNewPolicyKeepsBacklogOfRunningFeed` failed before the fix.

**Cost.** A database with feeds and no policy gets about one PUT in 3 minutes. A new policy may wait up to 15 minutes for a feed of other keys.
