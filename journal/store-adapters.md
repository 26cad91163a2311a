# Store adapters

[S3 behaviour](s3-behaviour.md) later replaced the connection pool and the raw socket calls, and moved the routing out of the adapter.

## CPU per S3 request

The full load is about 160,000 requests/s over 600 processes, so 10 µs per request is 1.6 cores.

`BenchmarkRequests` in `objectstore/s3store` measures the client's user and system CPU with 128 requests in flight, on
2 threads, over HTTP on loopback, with the server in another process. The machine (AMD EPYC) was shared with other work.
Median (range) of 5 alternating runs, in µs:

| Client | GET 1 KiB | GET 16 KiB | GET 64 KiB | PUT 1 KiB | PUT 16 KiB | PUT 64 KiB | Allocations per GET |
| --- | --- | --- | --- | --- | --- | --- | --- |
| SDK defaults, retries off | 243 (194-290) | 218 (200-255) | 259 (243-294) | 271 (220-282) | 288 (229-298) | 419 (325-436) | 487 |
| + connection pool, no optional checksums | 170 (146-198) | | | 183 (167-226) | | | 444 |
| + 8 unused middlewares removed (chosen at first) | 160 (152-196) | 171 (139-199) | 217 (156-242) | 170 (167-206) | 193 (153-230) | 288 (224-301) | 435 |
| SDK signer and `net/http`, no SDK client | 56 (51-72) | 73 (58-81) | 101 (83-108) | | | | 93 |
| Unsigned `net/http` (lower bound) | 44 (40-51) | 63 (42-70) | 75 (65-94) | | | | 49 |

A 304 costs 147 (113-165) µs: a conditional GET saves bytes, but little CPU.

- The SDK keeps 10 idle connections per host, so a busy process keeps dialing. The pool and the checksums were changed
  together and not measured apart; GETs in this benchmark carry no checksum, so their gain should be the pool's.
- Wrong guess: that endpoint resolution, which evaluates a rule set twice per request, dominates. It is 6% of the profile.
  In 7 alternating runs the medians were 166 µs unchanged, 156 with a constant resolver, 149 with middleware removed and
  151 with both, and all ranges overlapped. The constant resolver was dropped, because it adds nothing to the removal and
  would have to repeat the SDK's signing properties.
- The rest has no peak. The SDK builds a middleware stack for every call and allocates 30 KB in it. Calling from a new
  goroutine, as hedging does, added 10-40 µs, presumably for stack growth.
- The retry middleware stays although it never retries: it also learns the server's clock offset. Without that, a client
  whose clock is 15 minutes off could not sign a valid request. A test covers this.
- **Remaining headroom: about 100 µs per request, or 16 cores at full load.** The fourth row uses only the SDK's signer. It was
  not adopted, because the adapter would then own addressing, error parsing and clock correction, with no real Amazon S3
  to test them on, and because 160 µs is 0.3% of a request's latency and 4% of a core per instance. It is the next step
  if instances become CPU-bound.

## Leaving the SDK's middleware stack

The instances did become CPU-bound: `fleet --scale 0.1` saturated 32 cores at about 800 µs per request, five times the figure
above. That figure includes the library and the benchmark's RPC. An instance also handles only 300 requests/s, so most
requests wake a thread and presumably find cold caches.

The table has an instance's whole CPU time per store request in `fleet --scale 0.02 --records 200000 --duration 6s`. The
machine's load average was 30-120, and one binary's figure varied by 30% between runs. Each pair therefore ran at the same
time; compare only within a pair.

| Change, by itself | Before → after, µs | Gain |
| --- | --- | --- |
| SDK endpoint rules once, SDK signer, `http.Transport` | 832 → 597 (one pair) | 28% |
| Own connection pool, with I/O on the caller's goroutine | 735 → 655, 565 → 505, 560 → 495 | 11% |
| Tokenizer for listings | Not measured apart in `fleet`; see the LIST row below | |
| All three | 682 → 386, 741 → 388, 845 → 458 | 43-48% |
| `--instance-cpus 1` instead of 2 (not adopted; publish p99 was 470 → 504 ms) | 601 → 498 (one pair) | 17% |

`BenchmarkRequests`, median (range) of 3 runs, in µs of CPU:

| Request | SDK client | SDK signer and `net/http` | Unsigned `net/http` | Adapter |
| --- | --- | --- | --- | --- |
| GET 1 KiB | 217 (214-219) | 76 (70-77) | 57 (57-58) | 52 (52-53) |
| GET 64 KiB | 288 (245-300) | 108 (106-108) | 99 (97-100) | 89 (88-92) |
| PUT 1 KiB | | | | 54 (53-56) |
| PUT 64 KiB | | | | 126 (124-126) |
| LIST 1,000 | 12,017 (11,620-12,928) | | | 1,269 (1,228-1,281) |

- Amazon S3 is still untested. Instead, a test compares the adapter's address, query, conditions, payload hash and signing
  scope with the SDK client's, for 8 endpoint configurations. versitygw and MinIO verify the signatures.
- `NewStoreFromClient` refuses a client with middleware. Ignoring it could silently drop an encryption header, and running
  it would need a second request path.
- Wrong guess: that the handoffs to `http.Transport`'s two goroutines cause most thread wake-ups. `futex` only fell from 8.8%
  to 7.5% of the profile. Nearly half of the remaining wake-ups come from starting goroutines.
- fasthttp was not tried, because a request has no context: a lost reply would hold its connection until a fixed timeout.
- **Remaining headroom.** The adapter is 35% of an instance's profile: signing 7.5%, the write system call 6.5%, response
  parsing 7%, reads 5%, request formatting 3%. A signer and an HTTP codec for these three requests might save 10% of an
  instance, at the price of owning both. Stack growth is now 5%, so goroutine reuse was not tried.

## Bounding connections

A step in load collapsed for good. Slow replies caused hedges, each hedge dialed, each cancellation closed a connection
and left its port in TIME_WAIT, and 56% of the CPU went to `connect`. `MaxConnsPerHost` bounds open connections, but not that
cycle of cancelling and dialing, and the server keeps working on the abandoned requests. The pool has these rules, which
were measured only together:

| Rule | Reason |
| --- | --- |
| 512 connections per store, at least 32 per endpoint; 32 dials at once per endpoint | A fixed limit per endpoint is too low for Amazon S3's one, or too high for 40 |
| A cancelled request keeps its connection for up to 1 s and discards the response | The limit then also bounds the server's work, and a slow reply costs no dial |
| A dial belongs to the pool | A cancellation wastes no handshake |
| Connections close with a reset | No TIME_WAIT |
| An idle connection has no goroutine and no buffer; the newest is reused first | The surplus of a burst costs only descriptors, and expires |
| A non-blocking read precedes reuse | A PUT on a connection that the server closed would have an unknown outcome. It is 1.2% of the profile |

Test: `fleet --scale 0.02`, all three storage nodes stopped for 4 s, and all instances restarted 10 s later. One run of each
adapter, at the same time, both with the hedge budget, at a load average of 74. Neither had a violation.

| Adapter | Peak sockets to the nodes' ports | Peak RSS | Failed polls, whole test | Seconds of arrivals with p50 above 1 s |
| --- | --- | --- | --- | --- |
| SDK client, unbounded | 29,376 | 410 MiB | about 8,900 | 11 |
| Pool | 7,906 | 168 MiB | about 1,600 | 6 |

The socket counts cover every state and every process, also the driver and the nodes.

## Choosing an endpoint

The adapter has no timeouts of its own, so its only evidence of a stalled server is silence. The options were compared by
reasoning, not measured:

| Option | Verdict |
| --- | --- |
| Fewest outstanding requests | Rejected. Hedging cancels stalled requests, and a server that fails fast has the fewest |
| Count errors | Rejected. A cancelled request is not an error of the server |
| Background health checks | Rejected. An idle process must send nothing, and the store would need a `Close` |
| Time and requests since the last response below 500 | Chosen: unavailable after 3 requests and 200 ms |

Only reads probe an unavailable endpoint. A stalled read costs a hedge; a stalled PUT has an unknown outcome.

In one run over loopback, with about 300 GETs/s and one of three endpoints silent, that endpoint received 19 of the first
270 requests and 1 of each further 270. It had its full share again within a second of recovering.

### A slow endpoint

At full load a client sends about 3 requests/s to each of 100 endpoints, with 20-80 ms of noise. Telling an endpoint that is
20 ms slower from the others would take it several seconds, so latency statistics in the client were not built. The
stand-in's nodes measure each other instead, and put the result in their responses (`store-stand-in.md`). Five nodes report on
each, so a client hears within about 70 ms. Reads leave out only the slowest replica: leaving out two would triple the
third's load. A hedge or retry is recognized by its key, which the endpoint has outstanding or has just failed.

## Socket calls that bypass the scheduler

An instance is idle between requests. Every `syscall.Syscall` in an idle process wakes the runtime's monitor thread, which
then polls every 20 µs, and a wake-up is expensive in a virtual machine. The benchmark's tight loop hides this. The sockets
are non-blocking, so on Linux the adapter now uses `RawSyscall` inside `RawConn.Read` and `Write`, which keep deadlines.

`fleet --scale 0.02 --duration 10s` on 8 shared cores, alternating. Instance CPU per store request: 685, 740 and 772 µs before;
574, 652 and 663 µs after. The `publish` p99 was 346, 354 and 348 ms before; 349, 353 and 376 ms after.

## What the conformance suite found

The suite began as a list of conditional-write checks, which versitygw 1.8.0 passes. The added check `atomic-reads` failed
on its first run: a GET returned the body of version 2 with the ETag of version 1. It failed in 5 of 10 further runs. The
server's `posix` backend reads the ETag attribute by path and opens the file afterwards. The ETag is always the older of
the two, so no update is lost, but a cache that holds the newest body under a stale ETag fails every PUT.

| Option | Verdict |
| --- | --- |
| Weaken the check | Rejected: every caller would have to tolerate the mismatch |
| Verify the MD5 of every response | Rejected: an ETag under SSE-KMS looks like an MD5 and is not, and every GET would pay |
| Verify it if the `Server` header is `VERSITYGW` | Chosen: 15 of 15 runs pass. A mismatch is a transient error |

MinIO 2025-01-20 answers 200 to `If-Match` on a missing object. An adapter cannot repair that atomically, so the check
reports it.

The suite's own test runs it on 16 deliberately defective stores, and requires that every check catches at least one.

## File store

- **Locks.** One lock per store, or a striped set, lets one paused process block unrelated objects. A lock file per object
  doubles the file count. Chosen: `link` creates without a lock, and a replacement locks the file that it replaces, then
  confirms that the path still names it. Removing that confirmation went unnoticed by the 64-way race and by the
  multi-process test, because fsync makes the window rare. It now has its own test without fsync.
- **Reads sync the directory.** Otherwise a reader can report a commit whose writer died between `rename` and `fsync`, and a
  power loss then removes it. For 16 KiB on ext4, a GET takes 126 µs instead of 41. A replacement takes 2.5 ms and a
  creation 2.8 ms (one run of 300 each). Power loss itself was not tested.
- **No header in the file.** Storing the ETag would make LIST cheaper, but plain files can be inspected and copied with
  ordinary tools.

## Azure

`azurestore` stays on azblob 1.6: 1.8 links Apache Arrow and upgrades Pebble's dependencies. `storeurl` does not import it, so only `cmd/ledger` links the SDK.
A 4xx without `x-ms-error-code` has an unknown effect. Azure's ETags change with every PUT. Not done: Entra credentials on the command line, and a body checksum beyond TLS and Ledger's own.

## Directory buckets

The adapter sorts a whole listing, so `ListPage` keeps its order and no caller changes. If real listings exceed the request timeout, drop the order from the contract
and sort in `storeio.Client.ListObjects` and `listExports`. The stand-in serves its objects under a second name, as a directory bucket, and the SDK's own client validates that. It replaced a mock that verified no signature and reversed only single pages.
