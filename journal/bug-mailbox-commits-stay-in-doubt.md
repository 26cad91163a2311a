# Commits through a mailbox end with an unknown outcome

**Found by** a model-run benchmark in virtual time, with [a third of the members cut off](bug-isolated-members-race-owner.md). From 0.2% to 2.4% of the publishes had an unknown outcome.
Traces of those transactions showed that nearly all were near a move or a split of the busiest head, or a time at which that was late. Those events vary between runs, which explains the spread.

| Cause | Fix | Test |
| --- | --- | --- |
| A Commit below the watermark, in a full head or across a split left its caller in doubt. Deciding that took one to three more calls | The owner aborts the attempt or looks it up, and replies with its status | `TestLateCommitThroughMailboxNeedsNoCallForItsStatus` |
| A Commit waited in the owner's queue until its deadline | The owner adds an Abort one call time before that | `TestOwnerAbortsCommitFromMailboxBeforeItsDeadline` |
| A new owner read the slots before it opened the mailbox, dropped the calls, and remembered them as read | It reads those slots again | `TestNewOwnerServesCallThatItHasReadBeforeOpening` |
| A lost call was repeated after 2 s, scaled by the 97th percentile of the PUTs. One slow server made that 4 s | The median scales it | `TestLostCallIsPostedAgainInTimeBesideSlowServer` |
| After a slow Prewrite, the status of the mailbox had expired, so the Commit downloaded the head and was posted as a request | It counts as known for 9 s, and the call reads it again | The first test |
| After a split, the search for the next head took two calls, could be refused as a new transaction, and did not wait for that mailbox | It takes one GET, has the priority of a Commit in doubt, and waits up to 1 s | `TestCommitFollowsSplitThroughMailboxesWithoutRead`, for the GET |
| A queue in the store delayed the published call time, and refused transactions kept downloading the replies beside it | Callers refuse after two slow GETs of the status. A busy mailbox has no replies in that object. A Commit also needs the time of its instance's last call | `TestMailboxOnSaturatedStorageNodeRefusesMostCallsThatWouldTimeOut` |

## Measurements

The command of [the earlier fix](bug-isolated-members-race-owner.md#measurements). Each row adds to the one before it, and lists all its runs.

| Code | Unknown outcomes, % of all publishes | Publishes of the cut third from 10 s on, % |
| --- | --- | --- |
| Before | 0.91, 0.56, 0.16 | Not recorded, 93.4, 98.9 |
| Rows 1 to 4 | 0.13, 0.72 | 100, 87.5 |
| Row 6, and [fewer downloads by the validator](bug-cut-overloads-one-server.md) | 0.74, 0.09, 0.01 | 94.2, 98.9, 99.5 |
| Rows 5 and 7, and [the owner's lower load](mailbox-owner-load.md) | 0.22 | 93.1 |
| A budget for the isolated readers of each head | 0.01, 0.00 | 99.2, 99.9 |
| A faster failover of the cut owners, and other pauses between the polls | 0.13, 0.01, 0.21 | 95.8, 99.5, 96.4 |
| Row 6 follows the link, because the directory lacks a head that was just created | 0.03, 0.01, 0.00 | 99.3, 99.3, 99.8 |

One mailbox on a link with under half of its demand: of 2,400 calls, about 2,000 timed out before, and 120 to 560 do now. About 170 are answered either way.

## Wrong guesses

- Repeating a call after 1.25 s instead of 2 s also repeated calls that the owner was about to list as running.
- A separate object for the status of every mailbox left only about 100 timeouts on that link, but costs each head up to 10 PUTs per second. I took those for the cause of a rise that the callers' searches had caused, and kept the cheaper form.

## Cost

An owner may abort an attempt that would have committed in the last 0.75 s before its deadline. If the store's GETs of a status take over 340 ms twice in a row, a transaction with a timeout of 5 s is refused.

## A lead that did not repeat

A model-run test once reported 23% of unknown outcomes at a store-only process beside peers. It failed or delayed 6% of the PUTs of slots, by up to 2.5 s, and also paused and cut members.
The same load on real processes, with two store-only processes and three peers in each run, had no violation:

| Faulty PUTs of slots | Runs | Unknown outcomes at the store-only processes | At the peers |
| --- | --- | --- | --- |
| None | 2 | 1.8 to 2.7% | 0.2 to 0.9% |
| 6% | 4 | 2.0 to 6.3% | 0.3 to 1.5% |
| 12% | 1 | 4.0 and 7.4% | 0.5 to 1.2% |

Of the 231 in the second row, 133 had reached a deadline of at most 3 s, 52 were cancelled or closed, 35 had an injected rejection, and 11 had a longer deadline.
A store-only instance commits to a busy head through one slot at a time, so a delay of that slot holds up all its calls to the head.

## What remains

The calls that are in flight when a queue in the store begins to grow still time out. `TestMailboxOnSaturatedStorageNodeRefusesCallsBeforeTheyAreSent` is the expected failure.
A call that is in a mailbox when the network returns stays there.
