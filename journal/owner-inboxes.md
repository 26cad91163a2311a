# Store-only instances beside owners

## Problem

An owner sends its next PUT when the last one returns. Another writer needs a GET and a PUT in the gap, and there is none: a store-only
commit waited for the whole 9 s of a test's load. When it did win, its lost races counted as contention, which starts splits.

## Options

Costs are calculated for 80 busy heads. Only the last option was built.

| Option | Without store-only writers | With them |
| --- | --- | --- |
| The owner always runs a combiner: 30 LISTs and 14 lease PUTs per second | $46,000 a month | The same |
| The owner polls a lease, and starts a combiner on demand | $550 | One write costs 2.5 s of that role, or 110 PUTs |
| The contention marker moves the head to an ordinary combiner | $100 | One write by the command line moves all peers' commits to that head onto outboxes |
| Writers share an inbox with a known name, which the owner polls every 150 ms | $550 | One GET and one PUT per request, and the polls for its result |

## Design

- One object takes about ten contended PUTs per second. The head names the count of its inboxes, which the owner raises by one for each
  2.5 PUTs per second that it sees, up to 64.
- A head counts as busy by its revisions per second. Its request rate omits serial updates, so it is near zero under hot closures.
- `OwnerScore` counts down with each PUT of another instance. Until it is 0, races start neither combining nor a split. It needs no clock.
- Any other writer's PUT closes the inboxes. So after the loss of an owner only the first sender waits for the 400 ms timeout.
- An owner would starve against a combiner in the same way. It therefore posts to the outbox like any instance, and a flag in its request
  makes the combiner's next revision return the head. Polling for such a claim would have cost every store-only database GETs.

A wrong guess: that a sender can stay with one inbox. Two busy senders that draw the same one repeat the original problem, and commits took
up to 1.7 s. A sender now draws again after each lost race, and polls the head between its PUTs.

Another: that the combiner is a store-only instance. After a network partition it is a member, which forwarded each posted request to
the owner, which posted it again. Commits fell from 180 to 5 per second for 2 s while the copies multiplied. A combiner now never forwards.

## Results

The current figures are in [peer mode](../docs/peer-mode.md#mixed-fleets). An early version ran `hot-counter` with 150 of 300 instances
in store-only mode at 1,713 commits per second and a p99 of 742 ms.
