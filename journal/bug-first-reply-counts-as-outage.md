# A new member took its first reply for the end of an outage

**Found by** `TestNewFleetCommitsAndEvictsBesideLostMembers`, which failed in every run after b0a9ec82: the first commits took 3.6 s, and the limit is 3 s.

**Cause.** That commit counts several timeouts without any reply for 500 ms as an outage of the member's own network. A new member had had no reply at all.
Its first one therefore cleared the marks of an earlier fleet's lost members, and its calls waited for them again.

**Fix.** An outage needs a reply before it.
