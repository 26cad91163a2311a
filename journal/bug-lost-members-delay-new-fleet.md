# Lost members delayed the commits and evictions of a new fleet

**Found by** a model-run test of the faults that comparable systems have reported.

**Symptom.** Beside 30 members whose machines answered nothing, commits of three new instances took up to 6.7 s, and the eviction up to 89 s.

**Cause.** A call tried the lost members one after another, with a timeout of over 1 s each. Three timeouts in a row also made the instance consider itself isolated.
It then suspected nobody, and forgot those failures at the next reply.

**Fix.** When a member that has never replied times out, the instance pings up to 32 others at once. It does not while it lacks CPU time or is isolated.

**Test.** `TestNewFleetCommitsAndEvictsBesideLostMembers` failed at least 19 of 20 runs before the fix.

**Cost.** Those handshakes happen earlier. The restart of a fleet at full load has not been measured again.
