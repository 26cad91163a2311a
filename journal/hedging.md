# Slow and lost requests

0.4% of requests never answer, and a publish sends six, so without hedging its p99 is the timeout.

| Step | Effect |
| --- | --- |
| Send again at the 97th percentile | The lost requests cost about 90 ms |
| No limit on hedges (first version) | A step from idle to full load never recovered: 75,000 hedges for 135,000 GETs, each on a new connection, until the ports ran out |
| At most one hedge per 16 replies, and a bounded connection pool | A 4 s stall of all nodes plus a restart of all instances recovers |
| A stochastic quantile estimate (first version) | Fell 0.1% per sample, so one slow period inflated every delay for thousands of requests |
| The last 128 samples, at most four times their median | Also survives a paused process, whose requests all look slow |

After a slow PUT the sender both resends it and GETs the object, because a lost reply and a lost request need different
cures and cannot be told apart.

## Duplicate GETs

The first of two GETs takes 40 ms instead of 50, and a GET costs a twelfth of a PUT.

| Policy | `publish` p50 / p99 | `lookup` p99 | Bill | Measured in |
| --- | --- | --- | --- | --- |
| None | 184 / 362 ms | 268 ms | $20.30 | Virtual time, scale 0.1 |
| From 120 ms into an operation, and for commits to busy heads | 182 / 337 ms | 249 ms | $20.51 | The same |
| From 170 ms, and for commits to busy heads | 182 / 338 ms | 259 ms | $20.49 | The same |
| **From 140 ms, and for commits to busy heads** | 206 / 476 ms | 332 ms | $20.94 | 166 machines, full load |
| Also for every small commit (`UrgentRate=0`) | 192 / 735 ms | 372 ms | $22.36 | The same |

Duplicating for every commit gains 14 ms at the median and misses the bill. Its worse p99 came with eight takeovers and
twice the generator lag, so the machines may be the cause; it is one run.

## Lookups

A lookup was five round trips, p99 386 ms, with index partitions of 6,000 entries that no cache could keep. An index that is
seldom written does not split that far, so the benchmark now loads partitions of 200,000. A 2Q cache keeps their upper nodes,
the leaf is fetched beside the head, and the second pass runs beside the last head's nodes. Together that gave 249 ms; I
did not measure these changes apart.

## Repeats to a failed subset

One hedge per 16 replies is small for the store, and large for the few servers that get all of them. Retries after errors had no budget.
`TestFailedSubsetOfObjectsGetsFewRepeatsAndDelaysNoOthers` reads 10,000 objects once each, of which 4% always fail:

| Failure | Requests per failing read in 5 s, old | New | Lost GETs of healthy objects that got no hedge in time, of 38: old | New |
| --- | --- | --- | --- | --- |
| No reply | 3.3 | 3.1 | 31 | 0 |
| HTTP 500 | 10.8 | 3.1 | 0 | 0 |
| HTTP 503 | 8.1 | 3.1 | 0 | 0 |

| Option | Verdict |
| --- | --- |
| Congestion per prefix instead of per object | Not built. An instance sees a cold prefix about once a minute, and does not know which prefixes share a server |
| Fail the call after two tries | Not built. The caller retries, each time with two new tries |
| A smaller share of all replies for third tries | Not built. Under 30% of random refusals, 9% of the requests need one |
| **A budget that successful repeats earn** | Chosen. It lasts while half of them succeed, and ends when they are useless |

Writes have their own budget, so that failing polls do not stall a combiner. A swap whose GETs are answered while its PUTs fail is
limited only by its backoff. Where servers are overloaded but answer, the budget gains nothing: with 16 servers in virtual time
(`overload.md`), 251-267 publishes per second without it and 256-273 with it, and fewer unknown outcomes without it (18-32 against 33-68).
The price is a pause of 2 to 3 s between tries during a total outage.
