# Waits in peer mode

## Problem

Each wait validated its reads four times a second. In peer mode that is one call each: 12 million per second for 3 million agents.
A wait also retained every revision that it had read.

## Options

Counts are calculated for 600 instances, 60 heads and 6,000 commits per second. Only the last option was built.

| Option | Cost |
| --- | --- |
| One long call per wait | Calls end after 5 s: 600,000 per second, and 50,000 running handlers per owner |
| Each instance follows the changed keys of each head | About 430 MB/s between peers, and the owner keeps no state |
| The owner keeps the reads, and calls the instances | 18,000 renewals per second, and a few calls per wake-up |

## Design

- An instance sends only additions and removals, with a version number. An owner that has another version asks for everything, which covers
  lost calls, restarts and changes of owner with one rule.
- A subscription stays at the owner after its notification, and the reply to each renewal lists it. Notifications need no retry.
- The owner asks the head whether anything in the span of all subscriptions has changed, and bisects. An index of changed keys would
  repeat what validation knows of flushes, range deletions and idempotency records.
- An intent notifies, because its commit changes only another head. The wait then polls with a growing pause until the intent is gone.
- A notified wait validates before it runs the closure again. That costs a round trip, and keeps a false hint from ending `WaitForChange`.
