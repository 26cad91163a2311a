# The two waits for a PUT in flight

A `publish` is a Prewrite in a slug head and then a Commit in an org head. Both owners write back to back, so each request first
waits for the rest of the PUT in flight, and then for its own. The goal is a p99 of 250 ms on real machines for $55,000 a month.
**No option below reaches it.** [Copies on fewer heads](put-copies.md) later replaced this design.

## The floor

A queueing model had 400,000 publishes per row, PUTs of 20 to 80 ms without faults, and no CPU time. The slug head took 200
requests per second. "Network" is added to each PUT and to each call. The bill covers only the org heads' PUTs at 6,000 commits/s.

| Network, ms | Commits/s per org head | p50 / p99, ms | Org heads, per month |
| --- | --- | --- | --- |
| 0 | 100 | 154 / 241 | $15,500 |
| 4 | 200 | 174 / 263 | $7,200 |
| 4 | 100 | 174 / 264 | $14,300 |
| 6 | 100 | 184 / 274 | $13,800 |
| 4 | 50 | 173 / 263 | $27,800 |
| 4 | 10 | 158 / 252 | $68,700 |
| 4 | 2 | 147 / 231 | $77,300 |

On [the real machines](peer-full-load.md) a head's PUT took 55 ms on average, 5 ms more than the store's profile. So the floor there is
about 270 ms, before the call that fetches the base revisions. The wait disappears only if heads are idle, which costs one PUT per request.

## Options

The model's rows have a network of 4 ms and 100 commits/s per head, with PUTs that take effect at the end of their interval.

| Option | p99, ms | Added per month | Verdict |
| --- | --- | --- | --- |
| None | 264 | | |
| Send the PUT twice if it has a Commit that is 170 ms old | 251 | $4,300 | The best ratio. It doubles the busiest owners' uploads when they are late, which is the wrong reaction to an overload |
| The same from 150 ms; from 120 ms; always | 248; 245; 242 | $8,400; $15,400; $20,700 | |
| From 150 ms, if a PUT takes effect at a random point | 257 | $8,100 | The copy that applies first need not answer first, so half the gain is lost |
| Delay a PUT by up to 10, 25 or 40 ms for a late Commit whose arrival is known | 260, 257, 259 | None | An upper bound: the owner would need one more message per publish, and CPU is scarcer |
| Pipelined PUTs | Not modelled | | The second needs the ETag of the first, and ETags are opaque |
| Commit both heads in parallel, with a staging status | Not modelled | | It would halve the latency, but no single PUT would commit |

## The call before the Prewrite

A plan needs a recent revision of both heads. With 600 instances, one has heard from a given slug head every 6 s, so it nearly always
calls both owners first. I considered two ways to omit that hop, and built neither.

- The owner replaces a base revision that is too old. A late copy of the Prewrite could then place its intent again after the Resolve.
- The caller extrapolates the revision. Merge boundaries and erasures refuse requests by their base revision, so one that is too high escapes both.

## Wrong guess

I expected more heads to shorten the waits. From 200 to 50 commits/s per head they change nothing, because the head is still written back to back.
More heads only relieve the owners' CPU.
