# S3 behaviour

A review against S3's documentation, with a mock server, found two ways to lose data and a dozen to lose time. The adapter also had
its own connection pool, and the stand-in's placement rule.

## Which HTTP client

`ledger bench fleet --scale 0.03 --records 200000 --warm-up 5s --duration 10s`, on an otherwise idle machine with 32 AMD EPYC
cores. Each row has three alternating runs. None had a violation, and all cost $19.45 to $19.55 per million commits.

| Adapter | Instance CPU per operation, µs | `publish` p99, ms | First read p99, ms | Peak memory, MiB |
| --- | --- | --- | --- | --- |
| Own pool, raw socket calls | 1,050, 841, 907 | 306, 329, 329 | 299, 297, 308 | 112-116 |
| **`net/http` and the SDK's signer** | 1,333, 1,257, 1,382 | 327, 321, 333 | 308, 301, 303 | 113-117 |
| The SDK's client for GET and PUT, without retries or optional checksums | 1,881, 1,750, 1,851 | 324, 325, 322 | 302, 314, 297 | 119-124 |

- The SDK's client would have been worth 15% more CPU. Its median is 39% higher, so the adapter keeps building its three requests.
- `net/http` costs 47% more than the pool did. The [earlier steps](store-adapters.md) suggested about 30%. That row also has the
  router as a separate layer and the parsing of `Date`, which were not measured apart. It was accepted, because an instance
  still uses a fifth of a core, latency is unchanged within the spread, and the library no longer owns connection reuse or raw system calls.
- The router is an HTTP client under the adapter. It changes the address and keeps the signed `Host`, so benchmarks run the same
  signing, parsing and transport as applications. The adapter keeps only rotation and failover on a refused connection, which
  is enough for the stand-in's URL to work.
- The pool let a cancelled request keep its connection for 1 s. A `RoundTripper` would need a goroutine per request for that.
  `storeio` already has one, so it now cancels 1 s later.

## Dead connections

With 64 idle connections that had silently died, one read took 17 s: each hedge took the next one. The options were compared by reasoning.

| Option | Verdict |
| --- | --- |
| A new connection for every hedge, as AWS advises for retries | Rejected: hedges that dialed caused an [earlier collapse](store-adapters.md#bounding-connections) |
| Discard idle connections when a request is cancelled | Rejected: that comes after the operation has ended, and also follows every lost reply |
| Discard them when the endpoint has answered nothing for 4 mean latencies | Chosen. A busy process always has other replies, and then its most recent connection is alive |

## The probe

A 403 counted as a pass, so that read-only credentials could open a database. Two instances that gained write access later lost
10 of 20 acknowledged commits on a store that ignores conditions. A failed probe now blocks every PUT of the instance until it passes.

| When to test a true `If-Match` | Verdict |
| --- | --- |
| At every open | Rejected: it needs the ETag first, which adds a round trip to a first read of about 300 ms. And 600 starting instances would queue on an object that takes about 15 writes per second |
| At every open, with the MD5 of the body as a guess | Rejected: the same queue, and the guess is wrong under SSE-KMS |
| At creation, and when a refused write finds its object unchanged | Chosen. Such a store loses nothing, so it is enough that the first write fails at once with the cause |

## Known outcomes

One rejection proves nothing about a hedge that is still in the network, or about an earlier copy that timed out. A write is
therefore unapplied only if every copy was rejected. An outbox counts, per request, the PUTs that may have stored it. The directory
store had to change too: it reported a permission error from the sync after `link` as a rejection.

## Smaller choices

- **`Content-MD5`**, not the SDK's CRC32 header: a compatible server that predates that header would ignore it without an error.
- **A 307 is a rejection that names the region.** Following it would send a signed request to a host that nobody configured.
- **Path-style addressing stays the default for an `endpoint`**, because `http://minio:9000` has no DNS names for its buckets.
- **Counters are synchronous instruments.** An observed sum fell when one of two instances with the same provider closed.
