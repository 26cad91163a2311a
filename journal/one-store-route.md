# One route through the store

## Problem

Three mechanisms carried a request to another instance through the store.

| Mechanism | Sender | Receiver | Objects | Result |
| --- | --- | --- | --- | --- |
| Outbox | Any instance | The combiner of a group, which holds a lease | One per sender, found by LIST | In the head |
| Inbox | An instance that cannot call the owner | The owner | Up to 64, shared, with known names | In the head |
| Mailbox | A member that reaches no peer | The owner | Up to 64, shared, with known names | In a reply object |

Inboxes and mailboxes each had a writer, a poller and a rate for their count of objects. Only the mailbox bounded its PUT, so [large transactions failed](bug-large-transactions-overflow-inbox.md) in an inbox.

## Mailboxes replace inboxes

| Option | Verdict |
| --- | --- |
| Every sender makes calls, and polls the reply object | Not built. A store-only instance would need partial views. The owner would write a reply object for each busy head, or open it on demand at the cost of a first slow commit. [In a cut](peer-cut.md), calls were 275 ms slower than the inbox |
| Keep the inbox code beside the mailbox until version 0.4 is gone | Not built. It leaves both writers and both pollers, and the bound would be written twice |
| **A slot takes requests as well as calls** | Chosen. One writer, one poller and one rate. A request still has its result in the head, so its latency is unchanged |

For a head of format 2, the same code uses the name and the encoding of an inbox. That is `mailbox/inbox.go` and one field of `Address`, which the next release can delete.
The head's format selects the address, so sender and owner agree without reading the creation marker. A request in an inbox at the finalization is below the head's new watermark, and its sender retries.

`TestPublishInPeerCutCostsFewSmallRequests` has 3.8 PUTs and 61 KB per publish, within its earlier 53 to 64 KB. The scenarios of posted requests run in both formats.

## The combiner as a leased mailbox owner

A combiner could own a mailbox too, which would end the outboxes and their LISTs. Commit `2fd10d55` has that behind a constant, and the next one removes it. The group has one mailbox, and its lease has the count of slots.
The combiner reads each slot back to back. A sender keeps its slot, and so saves the GET, until it has lost two races for it. Leases, groups and early Commits are unchanged.

Store-only mode in virtual time, `-scale 0.1`, three seeds each, without a violation. The bill is in dollars per million commits.

| Workload | Target | Outbox | Mailbox of up to 64 slots | Of up to 512 slots |
| --- | --- | --- | --- | --- |
| `fleet`: `publish` p99, ms | 400 | **322-331** | 442-477 | 432-464 |
| Bill | 22 | **14.53-14.85** | 15.05-15.51 | 15.04-15.52 |
| `hot-counter`: commits/s | 1,200 | 1,389-1,464 | 683-723 | **1,393-1,537** |
| p99, ms | 500 | **309-447** | 1,312-1,454 | 500-644 |
| Bill | | **7.92-8.05** | 20.78-21.21 | 10.46-11.01 |
| `hot-index`: commits/s | 800 | **854-877** | 672-690 | 685-688 |
| p99, ms | 700 | **833-920** | 1,253-1,408 | 1,412-1,431 |
| Bill | | **29.99-31.55** | 39.98-40.81 | 39.89-40.38 |

**The outbox stays,** because the mailbox costs a target in each workload. The p99 of `hot-index` misses its target with either in these runs of 8 s.

The medians of `fleet` are equal. A shared slot saves the LIST, and loses that again in the tail: a lost race costs two more round trips. With 64 slots for 300 writers, a commit took three PUTs instead of one.
With more slots than writers, a mailbox is an outbox that is [polled by GET](outbox-variants.md), which is faster in the median and costs a third more.

So two transports remain, and they differ in who pays while nothing is sent. An owner polls one slot for $7 a month, which suits rare senders. A combiner runs only under sustained load, where single-writer objects win.
