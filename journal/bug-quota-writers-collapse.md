# The writers of one quota collapse

**Open.** A model-run test found it on version 0.5: 300 writers of the manual's quota recipe made 5 commits per second in both modes, and half of the calls failed.

**Cause, from reading.** `GetTotal` reads the range of a total's stripes, and the write adds to one of them. Turns exist only for keys that a closure reads singly and
rewrites with a put, because only such a version can be predicted. These calls therefore take advisory locks, whose handover takes three round trips.

**Not tried yet.** A transaction that reads a total conflicts with all its writers anyway, so it could put its stripe instead of adding to it. The turn would then have to cover the range, with predictions for the stripes that earlier turns write.

**Test.** `TestWritersOfOneQuotaAllCommit` is an expected failure: 135 to 189 of its 300 calls failed in four runs.
