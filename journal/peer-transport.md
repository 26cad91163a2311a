# The peer transport

## Problem

Each of 600 instances calls all others: 1,200 connection ends per instance, within about 40 MiB. A busy owner takes 3,000 small
calls per second, spread so thinly that no connection has two messages to write at once. A call replaces a GET, so it should cost
less CPU than one: 52 µs in a tight loop, and about 300 µs in a paced `bare-get` run.

## Options

One process held both ends of 600 loopback connections with mutual TLS 1.3, and sent 3,000 calls per second to random ones: 300 bytes
each way, with a handler that sleeps for 20 ms. GOMAXPROCS was 2, on a heavily loaded AMD EPYC. CPU is for both ends, and includes the
first row. Ranges are of three runs.

| Option | CPU per call, µs | Heap and stacks, MiB |
| --- | --- | --- |
| No network | 28-33 | 1 |
| `crypto/tls` with fixed-size messages: the floor | 107-122 | 18 |
| `net/rpc` with gob | 139-162 | 40 |
| **`net/rpc` with a binary codec** (measured later, at about half the machine load) | **138-145** | **19** |
| libp2p's yamux, a stream per call | 238-252 | 42 |
| grpc-go, raw codec, no read buffer, shared write buffer, static windows | 253-312 | 45 |
| HashiCorp's yamux, a stream per call | 267-313 | 39 |
| `net/http`, HTTP/2 | 280-312 | 43 |
| quic-go | 347-372 | 47 |
| `net/http`, HTTP/1.1, which opens a connection when calls overlap | 560-1,587 | 80-118 |

drpc and smux were not measured.

## Decision

`net/rpc` over `crypto/tls`. Both are in the standard library; `net/rpc` is maintained but takes no new features. It matches replies to
calls, runs handlers and fails the calls of a broken connection. gRPC would have needed less code, for about twice the CPU and memory.

The price is a codec of our own, which has a fuzz test. Gob cannot refuse a message above our limit by its header, or interleave a
large message with small ones. The codec has a buffer only while it has messages, which halves the memory. [Later work](peer-cpu.md) removed its goroutine for small ones.

Sequential calls through the whole mesh cost 42-57 µs for both ends together. So each end pays about half of a GET, but the fleet
saves CPU only where several calls share one store request. Most of the cost is in the floor, so fewer messages is what would lower it.

A connection that has carried 64 KiB messages keeps larger TLS buffers: 64 instead of 32 KiB per peer, with records limited to 8 KiB.
Memory is linear in the fleet, so 94-188 MiB at 3,000 members if all pairs talk (computed). A cap on connections would instead put a
handshake before most calls.
