# A follower that lost a takeover waited longer for the next

**Found by** CI. `TestShortLivedInstancesDoNotStopExpiry` failed 9 of 125 runs: 20 s after the leader's death, no instance had deleted a due record.
`TestInstanceThatCannotDeleteDoesNotStayLeader` had failed once, with 20.05 s of 20.

**Causes.**
- Each short-lived process replaced the resigned leader at its first probe, and resigned 150 ms later. The server's PUT often lost against these.
- Every lost PUT doubled the follower's interval, as if the object were saturated. Three losses in a row took 30 s.
- An instance whose pass fails resigns, and takes over again at its next probe. A healthy follower that probed during such a term found a live leader, and did nothing.

**Fix.**
- A first probe takes over only if the last heartbeat or takeover is older than 5 s.
- A lost PUT doubles the interval only if the counted probes exceed four times the target rate.
- A leader whose last pass has failed is provisional, so a healthy follower replaces it.

| Delay of the deletion in virtual time, s | Before, 125 runs | After, 421 runs |
| --- | --- | --- |
| Beside processes of 150 ms: median, highest | 1.05, above 10 | 0.9, 1.35 |
| After processes of 4 s | 0.9, 9.45 | 0.9, 1.35 |
| Beside an instance that cannot delete | 1.95, 14.55 | 2.1, 7.8 |

**Rejected.** Doubling only after a loss to another probe. Two such coincidences still quadruple the interval: 3.75 s in the second row, in 416 runs.

**Cost.** A sole instance that restarts within 5 s resumes the expiry after 1 to 3 s, instead of at once. 200 instances send at most 9% more requests than two, in 273 runs.

**Tests.** internal/jobs/expiry/election_test.go has one for each rule.
