# The design family

Ledger must commit several keys atomically on a store that can only compare-and-swap one object, with no server of its
own. Five systems solve a similar problem in the same way: write tentative values that point at one record, commit by
changing that record, and let whoever finds a tentative value finish the job. This entry records what we took from each at
the start. It is based on reading; the figures for Ledger's variants come from the design's latency model.

Three properties of our setting decide most choices. A request takes 20-80 ms, and a PUT costs 12 times a GET. The store
runs no code and remembers no read. No promise may depend on a clock.

## Percolator

Percolator adds snapshot isolation to Bigtable's single-row transactions [1]. The client prewrites a value and a lock in
every row. One lock is the primary, and the others name it. Replacing the primary lock with a write record commits the
transaction. A client that meets a lock inspects the primary and rolls the row forward or back; it may roll back a primary
that has expired. A timestamp oracle issues the start and commit timestamps.

- **Take:** the client as coordinator, one commit point, lazy recovery by anyone, and versions ordered by commit timestamp.
  The primary row becomes our colocated status mode.
- **Reject the oracle.** It would be a server, or one object that every transaction updates. Each partition head has a
  logical clock instead, and the commit timestamp exceeds the clocks of all participants.
- **Reject snapshot isolation.** It permits write skew. We validate reads, ranges included.
- **Reject waiting readers.** A reader that meets a live lock cannot tell on which side of its snapshot the commit will fall.

## TiKV

TiKV implements Percolator on RocksDB, with column families for data, locks and write records [1]. It leaves a rollback
record instead of only removing a lock, and lets a locking read act as a write. Its async commit design [2] reports success
when all prewrites have succeeded. It derives the commit timestamp from the highest read timestamp that the participants
have seen, and accepts that timestamps are then not unique.

- **Take:** explicit abort records, which stop a late request; read locks; a commit timestamp computed from the participants;
  order-preserving key encoding.
- **Change:** abort records cannot accumulate in a head. A watermark replaces them: a request that is older than it is
  refused, so pruning a record never lets a paused writer commit.
- **Reject** tracking reads in a server's memory. Our equivalent costs a PUT, so only timestamp snapshots advance a clock.
  Other reads validate with a second pass.

## CockroachDB

A write intent is a provisional version that names a transaction record, and updating that record commits [3]. A reader can
push a pending writer's timestamp, and priorities decide which of two writers aborts. Coordinators send heartbeats. Hybrid
logical clocks and a maximum clock offset define an interval in which a read is uncertain and restarts.

Parallel commits [4] write the record, in a staging state and with the list of outstanding writes, at the same time as those
writes. The transaction is committed once all of them exist, which saves one round of consensus. After a coordinator
failure, another party must examine every listed write. The RFC excludes ranged writes and notes that intents are not
resolved any sooner. A transaction within one range commits in one phase.

- **Take:** intents that point at a status record, range partitions that split, pushing a writer past a snapshot, and one
  PUT for a transaction within one partition.
- **Reject the clock bound.** Our promises must hold for any offset.
- **Reject heartbeats.** They are PUTs, and an ordinary commit ends in well under a second.
- **Reject parallel commits.** They would save one of three round trips, about 50 ms. But the commit point would no longer be
  one conditional PUT, which is a requirement. A reader that met an intent would also need every participant's head, instead
  of one, to learn the status.
- **Reject** reusing a transaction ID after a restart. Every attempt has its own ID, so an old intent cannot count for a retry.

## ScalarDB

Consensus Commit [5] needs only linearizable conditional writes from the databases below it. It marks each written record
as prepared, with its previous image, rereads the read set if the level is serializable, and inserts the outcome into a
coordinator table. Readers recover records lazily and abort a transaction after 15 s. It keeps a single version, so its
default level permits read skew.

- **Take:** the same minimal demand on the store; validation by the identity of the version read; and commit and abort as
  competing conditional writes to one record, so that expiry affects only latency. The coordinator table corresponds to
  our dedicated status mode.
- **Reject** a separate validation round. Validation is part of the prewrite.
- **Reject** a single version, because we need history and snapshot listings.
- **Reject** one stored item per transaction. Without DELETE, the object count would grow forever; statuses live in heads.

## GlassDB

GlassDB [6] is the closest system: a Go library with strict serializability on S3 or GCS. Each key is one object, with its
locks in the object's metadata. A transaction runs optimistically, locks its keys, validates its reads, and commits by
writing its own log object. Values are written back and the log is deleted afterwards. Conflicts use wound-wait, and a
transaction that fails validation reruns with its locks held. Read-only transactions check their keys a second time
instead of locking.

- **Take:** retried closures, wound-wait by original start time, rerunning under locks, and the second pass for reads.
- **Take the lesson** of its bug log [7]: a cancelled PUT was applied after a read had shown the old state. A read-back with
  an unchanged ETag proves nothing, so we resend the same bytes until the outcome is definite.
- **Reject one object per key.** It costs a lock and a write-back per key, a GET per listed entry, and needs DELETE. A LIST is
  not a snapshot. In the latency model that layout costs $50 per million publishes, against $39 for partition heads with
  dedicated status and $23 with colocated status.

## What none of them provides

The first four rely on servers to serialize requests to a hot key. GlassDB assumes that conflicts are rare. An object
accepts about 20 conditional PUTs per second, and our traffic is skewed. So Ledger expresses every change as a request that
any process can apply, and combines many requests into one PUT.

## Sources

1. *Deep Dive TiKV*, "Percolator": `tikv/deep-dive-tikv`, `src/distributed-transaction/percolator.md`, commit 0bfc6a8. Our
   account of Percolator comes from this chapter; we did not open the original paper.
2. "Async commit": `tikv/sig-transaction`, `design/async-commit/README.md`, commit 21fbec3. A design draft.
3. CockroachDB design document, transaction sections: `cockroachdb/cockroach`, `docs/design.md`, commit 001c6af. An early version.
4. "Parallel commit" RFC, first half: `cockroachdb/cockroach`, `docs/RFCS/20180324_parallel_commit.md`, commit 152bdf8.
5. "Consensus Commit Protocol": `scalar-labs/docs-scalardb`, `docs/consensus-commit.mdx`, commit 22aba95.
6. GlassDB architecture: `mbrt/glassdb`, `docs/internals/architecture.md`, commit 62dab6f.
7. GlassDB bug log: `mbrt/glassdb`, `docs/bugs.md`, commit 62dab6f.
