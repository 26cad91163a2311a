# Signed cursors

**Problem.** A page cursor names a snapshot, and a feed cursor a timestamp per range. Both had only a CRC, and the manual called them safe to give to clients.
A client that wrote an earlier timestamp into its cursor [read deleted values](bug-edited-cursor-reads-deleted-values.md).

## What is signed

| Text | Signed | Why |
| --- | --- | --- |
| Page cursor | Yes | It chooses the snapshot |
| Feed cursor | Yes | It chooses how far back the feed starts. I first overlooked it, but the glossary's "cursor" covers both |
| Position | No | It is intersected with the query, so any edit equals a `Start` that the client could reach by paging. Consumers store positions for good, and every listed record has one, so a signature would cost one HMAC per record |
| Token of an unknown outcome | No | The manual does not hand it out, and an edit needs the random 96-bit ID of another attempt |

The signature is HMAC-SHA-256 of the kind and the payload, cut to 16 bytes. It adds 21 or 22 characters.

## Where the key is

The options were compared by reading the code. Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Derived from the database ID | Feed cursors, tokens and errors contain that ID |
| A side object, created by the first listing | Read-only credentials cannot create it. An instance with warm caches pays a round trip for it |
| The creation marker | It is written after the descriptor, so a creator that dies between the two leaves a database without a key |
| **The descriptor** | Creation stores it atomically, and every instance reads it when it opens. It needs format 4 |

Creation sends one more GET, beside the PUT of the directory page, because a load that version 0.5 began keeps format 3. Finalization sends one more PUT.

Each database has its own keys. A copy refuses its source's page cursors anyway, so the page key never leaves the descriptor. Backups, exports and standbys carry only the feed key,
which the copy stores in `ancestor-keys` and reads only for a cursor of an ancestor. One shared key failed on paper: a standby and its primary that are finalized separately would each create one.
Whoever has an export of the database can sign its feed cursors. The export of a tenant has no key.

## Beside version 0.5

Version 0.5 issues and accepts unsigned cursors. A load balancer sends the next page to either version, so refusing them, or issuing signed ones, would fail listings throughout a deployment and after a rollback.
It would not close the hole either, because the client can reach the old instance. So **cursors stay unsigned until finalization**.
That adds the key before it rewrites the heads. An instance that opened earlier loads the key when it gets a signed cursor, or when a listing has read a head of format 4.
Reloading the descriptor beside every listing was rejected: in peer mode it would turn reads from memory into GETs of one object.

An unsigned page cursor then gets `ErrHistoryUnavailable`, on which applications already start the listing again. Unsigned feed cursors [stay valid for 30 days](bug-unsigned-feed-cursor.md) in such a database.
