# A random transaction ID was read as a ticket

**Fixed.** A model-run repetition of the test suite found it. Version 0.3 (fa7faaa) has it too.

**How it showed.** `TestActivityOfHealthyFleetHasRatesAndNoFinding/store-only` failed in about 1 of 1,000 runs. The only writer of a record waited for seconds, and reported a conflict on it. No data was wrong.

**Cause.** An ID with a ticket starts with the byte `a7`, and its next three bytes are the time at which the call joined the queue. All other IDs were random, so 1 in 256 of them had that byte too.
Readers ignored waits above `MaxQueueTime`, which left 1 ID in about 72,000 that reported a wait of up to a minute. In store-only mode, the next rewrite of the key then deferred to older calls that did not exist.

**Evidence.** A build that logged each ticket and deferral ran the test 6,000 times. It had a deferral in 12 runs, which included all 3 failures. In each of the 12, the first deferral followed an ID that `setTicket` had not produced. The longest of those waits was 14 s.

**Fix.** `clearTicketMarker` changes the first byte of such a random ID to `a6`. There was no failed attempt. A longer marker or a checksum would only make the bug rarer, and would ignore version 0.3's real tickets.

**Cost.** An ID without a ticket has 0.008 bits less entropy. The format and the commit protocol are unchanged. Instances of an earlier release write such IDs until they are upgraded.

**The same mistake elsewhere.** A barrier's ID has a prefix too, but it has four bytes, and `IsBarrier` also requires an intent with no writes and only advisory locks.

**Test.** `TestRandomIDDoesNotDelayNextRewrite` makes the random source return a ticket of 30 s. Without the fix, and at fa7faaa, the next rewrite runs twice and takes 13.5 s of virtual time.
With the fix, the unchanged activity test passed 15,000 of 15,000 runs.
