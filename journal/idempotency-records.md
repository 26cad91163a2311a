# Idempotency records

## Problem

Version 0.1 stored a record with a prefix as the ordinary key prefix + key. Small scripted inputs showed four wrong answers:

- A repetition that deleted its own prefix deleted the record, and committed again.
- An ordinary key of that name was returned as a replay, and the write was dropped.
- `request/1` with `23` was `request/12` with `3`.
- A repetition returned `ErrConditionFailed`. The first call's outbox PUT then arrived, and it committed.

## The record's key

Only the last option was built. The others were rejected on paper.

| Option | Verdict |
| --- | --- |
| A hash in the `i` namespace | One more partition in every commit: a prewrite and a resolve, which are two PUTs |
| Padded beyond `MaxKeySize` | Reserves nothing, but 24 records would fill a head's buffer |
| The old name with an entry flag | It still collides with ordinary keys, and expiry could not select records by key |
| Prefix, key, prefix length, marker | Beside the old name, so one leaf serves both checks. But records interleave with ordinary keys, and one page of a listing may have to pass millions of them |
| **Prefix, marker, key** | One prefix's records are a range. A scan steps over 32 and then seeks. It reserves a 12-byte sequence that is not UTF-8 |

The key is not hashed, so time-ordered keys still go to the last leaf. Records without a prefix, and those of package `table`, were
already unambiguous and out of reach. They keep their keys.

## Records of format 1

They are ordinary inserts, so nothing stored identifies them. What can be known is that format 1 wrote a value. The decoder turns the
object's version into an entry flag, which then survives flushes, splits and exports. A cut-off timestamp would need a barrier across all
partitions, and a marker in transaction IDs would not survive an import by transactions.

- The check of the old name is an operation in the request, so the head evaluates it with the commit. A read by the client would race
  with an old instance, and would cost a GET before a posted Commit.
- The check also rewrites that head in format 2. An old instance therefore cannot repeat the call. It could still post a Commit without
  reading the head, so combiners ignore outboxes of format 1.
- Wrong guess: "a put is never a record". Version 0.1's import into a live database wrote every line as a put. Such a transaction also
  wrote the import's progress record, whose history therefore identifies it. That lookup runs only in exports and when a put of format 1 has the old name.
- An ordinary key that format 1 inserted, loaded or exported under a record's name still replays. An error instead would also refuse every real record.

## Final failures

| Option | Verdict |
| --- | --- |
| Store the failure as the key's result | Final, but it uses up the key |
| Raise the head's watermark | Aborts every tenant's attempts in that head, and a running call just retries |
| Fail every call that meets an unknown refusal once | Needs no clock, but a process per call, like the command line, never succeeds |
| **Store a refusal, and write the record by compare-and-set** | Chosen |

A refusal invalidates what has been sent. A call that is still running would read it and retry, so it must also decide whether it began
before the failed call. It compares with the head that it read as it began; the plan shares that GET.

The refusal is a transaction of its own. It need not be atomic with the failed condition: records are never removed, so if there is no commit
at the refusal, there was none at the failure. It first took a new priority, and then waited behind the late call's intents; it now keeps its call's.

## A call that is delayed before its first GET

The store sees the same requests from such a call as from a later one, so only the caller can tell them apart. I first concluded that this
takes synchronized clocks. It takes only durations.

| Option | Verdict |
| --- | --- |
| Compare the wall time of the start with that of the refusal | Built first. An offset of 1 s let the late call commit. The start was also read after the wait for admission |
| Commit only over a refusal that the instance had read before the call | Needs no clock. Behind a load balancer, a key stays blocked until one instance gets it twice |
| The store's `Date` header | Only some stores have one, and its resolution is 1 s |
| **The refusal stores its age: the time since the failed call began** | Chosen |

If A began before B, and A's first read has B's refusal, then that read ended more than the age after A's start. A call whose first read took
less time therefore began after B. The converse does not hold, so a slow later call gets `ErrRetryable`.

- A refusal that replaces another must not raise the age by more than the time that has passed. Otherwise a call that has been frozen for
  longer than A would fail last, and admit A.
- A closure's error comes after one round trip, and half of all later calls would be slower than that. The writer waits until the age
  is 150 ms, and twice its own first read.
- A process per call on a slow link would fail for ever, so a call that fails for this reason writes a refusal too.

The rule assumes that clock rates differ by less than a PUT's duration per age. One case remains: a process that is frozen before
`RunTransaction` reads the clock, or whose monotonic and wall clocks both stop. Every value that it can observe equals that of a call which
begins afterwards, so a design that refuses it must refuse those too, and a failure would use up its key.

## Cost

Two puts in one partition and an insert in another, from a new instance, in virtual time with the scripted store. Requests include background work.

| Call | Version 0.1: round trips, GETs, PUTs | Now |
| --- | --- | --- |
| No key | 4, 3, 3 | 4, 3, 3 |
| Key and prefix | 4, 3, 3 | 4, 3, 3 |
| Replay | 3, 4, 0 | 3, 4, 0 |
| Failed insert | 3, 4, 0 | 5, 8, 1 |
| Commit after a failure with that key | 4, 3, 3 | 7, 11, 5 |

Not measured: in a large tree the old name can need another leaf, in parallel, and an early Commit can send one more GET of its hot head, off the critical path.

## A record of format 1 under a removal of ordinary keys

`DeleteRange` and retention removed such a record, and its call committed again. Neither can spare it, because every ordinary insert of format 1 looks the same.

| Option | Verdict |
| --- | --- |
| Keep its tombstone in the live tree, where the head's check sees it | Not built. Listings would step over those tombstones for ever |
| Copy it to a reserved key when it is removed | Not built. A range deletion reads no key |
| Read the key's history in every call with a prefix | Not built. One more round trip, also in databases that format 1 never wrote |
| **Read the history only if the creation marker says that the database may hold such values** | Chosen. One GET beside the descriptor's. An instance that was open during an import of such values learns of them when it restarts |

Trimming would remove that history. Keeping the whole version would keep every deleted insert of format 1 past its retention, so trimming
keeps a stub: the value is destroyed, and a repetition is a replay with an empty result. A record that format 1 imported with a put gets no stub.
