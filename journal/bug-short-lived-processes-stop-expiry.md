# Short-lived processes kept a healthy server from taking over the expiry

**Found by** a model-run test on real processes.

**Symptom.** Beside two loops of commands, the leader died. The second server deleted nothing within 45 s.

**Cause.** A follower lengthens its interval while the fleet probes more than once in 2 s. New followers cannot be slowed, so the server's interval grew toward two hours.
Commands also took the leadership at their first probe, and ended before they had deleted anything.

**Fix.** Each probe adds the time since its follower's previous one to a stored sum. The sum's rate is the count of followers that exist at once, and bounds the interval.
A first probe only reads, unless it takes over. A leader that has just started is provisional until its first heartbeat, and an older follower replaces it.

**Rejected.**
- Only omitting first probes from the count. Processes that live for 4 s still inflate it.
- Replacing the count with the sum. Version 0.5 drops the sum with each of its PUTs, so a mixed fleet would have no limit. Such a fleet keeps the old intervals.

**Test.** `TestShortLivedInstancesDoNotStopExpiry`. All four cases fail without the fix.

**Cost.** Three more fields. A short-lived follower sends no PUT. `TestExpiryCostDoesNotGrowWithInstances` keeps its limits.
