# Read leases

**Withdrawn.** Commit `027e22d6` has an implementation, and this file in commit `e19b4470` has its design, measurements and open items. The median `poll` fell from 65 to 0.8 ms.

1,830 simulation seeds with leases had passed. In the first full test run, seed 27 of `TestReadLeases` then found a listing of appended keys that matched no snapshot.
The cause is unknown, and it is not shown that it needs leases. Members on one machine also shared a clock, so one stopped clock could still give a stale read between them.
