# A new member took its first reply for the end of an outage

**Found by** `TestNewFleetCommitsAndEvictsBesideLostMembers`, which failed in every run after b0a9ec82: the first commits took 3.6 s, and the limit is 3 s.

**Cause.** That commit counts several timeouts without any reply for 500 ms as an outage of the member's own network. A new member had had no reply at all.
Its first one therefore cleared the marks of an earlier fleet's lost members, and its calls waited for them again.

**First fix.** An outage needs a reply before it. The test then still failed 41 of 480 runs, and CI once, with 4.4 to 4.7 s.
A member that had had a reply, and then sent nothing to a live member for 500 ms, made the same mistake when 22 of the lost members timed out at once.

**Fix.** Only an outage also delays the member that finally replies. Its reply must have taken 25 ms, or it must have timed out itself. All of 560 runs then took 2.6 s, as before b0a9ec82.

**What remains.** If the first reply after such timeouts is that of a commit, which waits for a PUT, the member still forgets them. The first timeout causes a ping, which is usually answered earlier.
Reverting b0a9ec82 would be simpler, but the run at full size that met the target for flapping owners had it. That run did not have this condition.

**Test.** The case "idle with a lost zone" of `TestRepeatedOutagesThatEndBeforeIsolationCountAsFlapping` fails without the fix.
