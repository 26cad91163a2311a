# CPU per operation in a mostly idle instance

At the full load an instance used 1.7 ms of CPU per operation, and 650 µs per store request, while the adapter needs 52 µs in a
loop. An instance has only 145 operations per second, so it is idle between any two events.

## The profile

`fleet --scale 0.01` has that rate per instance. `perf` on its six instances, which shared four cores with the driver and one
storage node, showed 21 context switches per operation.

| Share | Where |
| --- | --- |
| 21% | The runtime's monitor thread. A system call wakes it, and it then polls every 20 µs until the process is idle again |
| 12% | `futex`, mostly waking a second thread that finds no work |
| 7% | The blocking read of the standard input, in `net/rpc` |
| 5% | Signing requests |
| 4% each | Decompression, and growing stacks |
| Under 1% | Garbage collection, by `gctrace` |

## Options

Three alternating runs each, on a machine that other jobs kept busy. The figures are µs of CPU per operation.

| Build | `GOMAXPROCS` | Instances | Driver |
| --- | --- | --- | --- |
| `net/rpc` on blocking pipes | 2 | 1,522, 1,511, 1,462 | 382, 375, 373 |
| Non-blocking pipes without notice to the scheduler (`internal/lab/rawio`) | 2 | 1,442, 1,278, 1,373 | 277, 242, 270 |
| The same for the S3 adapter's sockets | 2 | 1,274, 1,078, 1,099 | 288, 247, 257 |
| The same | 1 | 1,026, 840, 709 | 309, 255, 209 |
| Also a 16 KiB stack for each background goroutine from its start, and one CPU for the driver | 1 | 1,001, 906, 721 | 184, 165, 130 |
| Later series: the first build | 2 | 1,512, 1,580, 1,494 | 373, 394, 376 |
| Later series: as committed | 2 | 1,175, 1,207, 1,220 | 267, 276, 273 |
| Later series: as committed | 1, and 2 for a combiner | 1,015, 968, 1,067 | 282, 282, 297 |

With one CPU there are 3.6 context switches per operation. The `publish` p99 of these 10 s runs was 322-389 ms, with no visible
order among the builds.

- **Larger first stacks** gained nothing that the noise let through, although stack growth had become 8% of the profile. Not kept.
- **One CPU for the driver** saves a third of its time, which is under a tenth of a machine's. Not kept: its garbage collection
  and the encoding of its result would then delay arrivals.
- **`--combiner-cpus`** exists because a combiner at the full load sends 2,500 requests per second, and would queue on one CPU.
  That is an estimate. Four cores could not produce such a combiner without saturating everything else.
- **`GOGC`** was not varied, because collection is under 1%.

I expected decompression and collection to dominate. What remains is flat: a quarter is the kernel, and the rest is probably
ordinary code on cold processor caches. The largest single item is the SDK's signer, with 6%.
