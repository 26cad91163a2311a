# A closure's reads come from memory

In peer mode, each read of a closure waited for a store request that confirmed the head. The commit validates the same reads again.

## Decision

The first run of a closure reads the last revision of the head's owner, if a store request has confirmed that within 1 s.

| Outcome of the run | Why it follows from a current state |
| --- | --- |
| It writes | The commit validates its reads |
| It writes nothing, returns an error, or fails a condition | The reads are validated against a confirmed revision first. If they have changed, the closure runs again |
| A read fails | The closure runs again on confirmed revisions |

The limit of 1 s exists because an erasure relies on the age of every revision that a read returns.

The read goes to the owner and not to a replica. A replica's revision may lack the caller's own last commit, which would cost a failed commit.
The owner's is outdated only if another instance has written the head directly.

## Cost

A closure that writes nothing makes its store request after its reads instead of before them, with one more call.

## Measurement

`publish-checked --peers --api table --scale 0.1 --warm-up 45s --duration 20s --max-staleness 1s`, on 32 idle cores, in three alternating runs.
The second commit also had a draft of [the change to replicas](read-tail.md). The host was contended during the first pair.

| `publish`, ms | p50 | p99 |
| --- | --- | --- |
| Before | 236, 233, 232 | 366, 364, 357 |
| After | 175, 172, 171 | 358, 299, 296 |

That is one round trip less. The target for the p99 is 260 ms. These runs precede [the copies of PUTs](put-copies.md).
