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
