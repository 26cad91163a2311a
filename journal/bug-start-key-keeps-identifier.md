# A start key keeps an identifier

Found by an independent model-run review of the promises.

**How it shows.** A partition of raw keys splits between `user/adalovelace/email` and `user/adalovelace/phone`. After `EraseRange` of `user/`, the user name is still in the start key.
`TestErasureLeavesNoIdentifierInStartKey` is the expected failure.

**Why no erasure can remove it.** The name of a head is a hash of its start key. The store has no DELETE, and Ledger relies on that name to keep a paused
instance from creating the head again. So the name confirms a guess of the key for as long as the store exists. The key's text is also in the head, its parent and
the directory, which any instance may write again from its cache. Replacing it there needs heads with opaque IDs, which is a new storage format. Version 0.3 computes the names, so it could not share such a database, and the existing names would stay.

**Why no split rule can avoid it.** Every key between two keys starts with their common prefix, so any split between them stores that prefix.
Ledger sees no difference between `user/adalovelace/` and `app/sessions/`. A rule that is safe for all raw keys can therefore never separate two keys with a common prefix.

**Tried.** A rule that refuses a start key with a whole segment of four or more bytes between two slashes. The expected failure then passes, and so do the layout and scenario tests.
But `TestStartKeyContainsNoRecognizableIdentifierOfUnstructuredKey` fails: nothing below `org/37a1b2c3/` or `app/sessions/` can ever split.
The rule also leaves `adalovelace/email` and `user:adalovelace:email` as they are. It fixes the test and not the bug, so it was discarded.

**Rejected.** An error from `EraseRange` when a start key stays would be permanent for every range that has ever split, and would remove nothing.

Tables have a structure, and their start keys end inside the first identifier. See [removing data](removing-data.md#start-keys).

An export and an import into a new database choose new start keys from the remaining data.

## How it ended

Fixed in version 0.5: [an erasure removes the start key](erasing-start-keys.md). That it needs opaque IDs was a wrong guess.
