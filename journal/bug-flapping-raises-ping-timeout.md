# A flapping network raised the ping timeout to 1 s

**Found by** an independent model-run stress test of peer mode, in which one of six members loses its peers for every other second.

**How it showed.** The p99 of commits was usually 400 to 440 ms, but exceeded the limit of 500 ms in 7 of 148 runs, and reached 1.1 s. For several cuts in a row, the flapping member did not notice the cut, and its calls waited for the reconnection. No answer was wrong.

**Cause.** A slow round trip counts only if the previous one of that peer was slow too, and one above the ping timeout gets a confirming ping at once. At a reconnection, several delayed replies arrive together. The first ones raised the timeout to 160 ms, so a reply that was delayed by less got no confirming ping. It stayed that peer's last round trip, and confirmed the reply that the next cut delayed. The timeout then grew with each cut. It had reached 1 s in all 4 failures of 100 traced runs.
A degraded peer never gets a confirming ping, so another member's timeout reached 1 s in most of those runs too.

**Fix.** A round trip without a confirming ping is remembered only as far as it was confirmed, if it spans this instance's reconnection or its peer is degraded.

**Rejected.** Ignoring every sample that spans a reconnection: a network that has really become slow causes isolations too, and would never be learned. Applying the fix to all samples: that lowers the timeout under CPU overload, where false failovers are a known issue.

**Test.** `TestRepliesDelayedBySeparateCutsDoNotConfirmEachOther` failed in both cases before the fix. The stress test passed 240 of 240 runs after it.

**Cost.** The round trips of a degraded peer raise the estimate by at most 25 ms per sample.
