# One interface for the delivery of requests

A request reaches a head by the sender's own PUT, through an outbox and a combiner, or through a peer. The first two shared one
loop and its flags, which a third could not have joined.

| Option | Result |
| --- | --- |
| More flags in the loop | Not built. Every rule about a request that may yet apply would exist three times |
| One route per database, chosen at open | Not built. A request changes its route while it is open: an owner dies, or a head becomes hot |
| **A queue per head that offers its requests to routes in order** | Chosen. A route finishes a request or declines it, and the next route gets those declined |

The order is: peer, starvation relief, settlement from a stored revision, outbox, direct PUT. The last route declines nothing, so
every failure of another one is a fallback with no code of its own. `Pending.MayApply` is the only state that routes share. It
forbids a rejection without a PUT once a copy of the request exists elsewhere.

Commit `ea88b77` is the reference for the speed of this restructuring: it has the fixes of the first release's wrong answers.
