# `WithoutCombinerRole` wrote for others in peer mode

**Found by** an independent model-run test of peer mode.

**Symptom.** Such an instance owned partitions, although the option is for processes that are frozen between requests.

**Cause.** Only `WithoutPeerWork` selected the role of a member.

**Fix.** Either option makes the member a client.

**Test.** `TestMemberWithoutCombinerRoleIsNoWorker` failed before the fix.

**Cost.** A fleet in which every instance has the option has no owners, and uses the store.
