# A member joined 76 s after its PUTs worked again

**Found by** an independent model-run test of peer mode.

**Symptom.** After 80 s of 403s, an evicted member stayed outside the roster for over a minute. The manual promises 3 s.

**Cause.** The backoff between attempts to join grew to one minute.

**Fix.** It is limited to 1.5 s, plus jitter.

**Test.** `TestMemberJoinsSoonAfterItsPutsAreAllowed` failed before the fix.

**Cost.** An instance in peer mode whose PUTs are refused tries to join about every 1.5 s.
