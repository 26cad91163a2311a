# Reads are refused while all peer traffic is cut

**Open.** [Earlier work](peer-cut.md) kept the commits running, at the expense of reads. There was no time for another attempt, and no cluster on which to check one.

**Found by** the model-run benchmarks at full load.

**Symptom.** In a cut of 20 s with a healthy store, 91% of the polls got `ErrRetryable`.

**Cause.** A read without an owner downloads the whole head. A budget of 64 MiB per second for the fleet keeps those downloads from overloading the store,
which would stop the commits too. Each read reserves the size of a head, even if it then shares a GET. A fix needs a cheaper way to read
through the store, such as the mailboxes that commits use.

**Test.** `TestReadsAreAnsweredDuringPeerCut` is an expected failure. About 2,800 of its 3,000 simultaneous reads are refused.
