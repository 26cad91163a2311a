# A tenant restore takes an earlier commit for a later one

**Found by** the simulation: `TestTenants`, seed 1028 with peers. Its clocks are up to two hours apart, and its store reports no time.

**How it showed.** A restore got `ErrParentChanged`, "this call would replace only commits that have followed its start", although those commits had preceded it.
Repetitions were refused too. Nothing was lost. The failed run had no trace; the scripted test gives the same error, also for imports.

**Cause.** The check for a repetition by an earlier release dated the call's start only after it had read the claim, the catalog and a snapshot. If all of that took over
500 ms, it used the instance's clock. That was behind the timestamps of the last commits, although a timely read had already shown them.

**Fix.** Directly after the head of the claim, the call reads all heads of the tenant. The last commit that either read shows within 500 ms precedes the call.
A repetition by any release advances the clocks of all those heads to that commit, so whatever follows the repetition is above it.

**Rejected.** The bound from the claim's head alone misses a commit in another head of the tenant. One read of all heads would be slower than that of the claim's head,
and so cause more [refusals without a store time](bug-slow-store-clock-refuses-removal.md).

**Cost.** One more round trip, and one more GET for each head of the tenant, in an import or restore. If the reads of the heads themselves take over 500 ms, the instance's clock still decides.

**Tests.** `TestSlowParentOperationReplacesEarlierCommitWithClockBehind` failed before the fix.
`TestStalledParentOperationKeepsLaterCommitBesideHeadThatIsAhead` fails if the second read counts although it is late.
