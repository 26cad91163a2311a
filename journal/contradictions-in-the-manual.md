# Contradictions in the manual

A model that had not written the manual listed the promises of version 0.5, and found 23 places where a page takes back a promise or disagrees with another.
Each was compared with the code. Where the product broke a promise, the bug has its own file; this one records how each place was settled.

| # | Subject | Settled by |
| --- | --- | --- |
| 1 | Store-only mode does not hold the full load | Open: [bug-store-only-overload.md](bug-store-only-overload.md). The README says so |
| 2 | The status object is a partition's head | A design decision, which the README states. No change |
| 3 | A forced promotion left two writable databases | The product: it fences a reachable primary. The loss of uncopied commits is inherent, and the README now names it beside the guarantees |
| 4 | Wide reads were not strictly serializable | The product, for read transactions. `AsOf` without a common clock is [impossible](bug-timestamp-order-without-common-clock.md), and a known issue |
| 5 | The README's guarantees omitted staged rollouts and removals | The README names both |
| 6 | Guarantee 5 omitted unknown outcomes | The text. No protocol can tell a caller the outcome of a PUT while the store is unreachable |
| 7 | Hot keys in store-only mode | [bug-hot-record-collapses.md](bug-hot-record-collapses.md) |
| 8 | "Apart from the known issues" had no scope | It links to the section of wrong answers |
| 9 | What depends on clocks | The README adds the expiry |
| 10 | What `EraseRange` keeps of a start key | The comment was outdated |
| 11 | `RestoreParent` returns idempotency records | Both were right: only `DeleteParent` of version 0.3 or earlier deleted them. The comment says so |
| 12 | Repeating a call after `ErrConcurrentWrite` | The table of errors was wrong: only a new job ID removes the values |
| 13 | An `After` consumer "misses no event" | [bug-consumer-misses-returned-events.md](bug-consumer-misses-returned-events.md) |
| 14 | "What remains" omitted standbys | It has a row for them |
| 15 | An erasure "blocks no other call" | The comment names what it stops |
| 16 | Snapshots delay commits by at most 1.5 s | [bug-concurrent-snapshots-time-out.md](bug-concurrent-snapshots-time-out.md) |
| 17 | The changelog of 0.3 promised commits through a peer cut | It names the mechanism. The collapse is in [bug-peer-cut-collapses.md](bug-peer-cut-collapses.md) |
| 18 | What `ErrUpgradePending` refuses | The comment lists it for each format |
| 19 | The attribute `policy` is a key prefix | The page on metrics says so. The prefix is a constant of the program, and no caller's data |
| 20 | Repairs delete two objects, which the policy denies | The policy's row names both |
| 21 | Request digests are compared only if both calls have one | The page says so |
| 22 | MinIO fails one check | The README says so |
| 23 | A stand-in node cannot rejoin while another is down | Its page states that. It is the price of detecting an outdated directory, in a benchmark tool |
