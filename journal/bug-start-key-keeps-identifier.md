# A start key keeps an identifier

**Open.** Found by an independent model-run review of the promises.

**How it shows.** A partition of raw keys splits between `user/adalovelace/email` and `user/adalovelace/phone`. After `EraseRange` of `user/`, the user name is still in the start key.
`TestErasureLeavesNoIdentifierInStartKey` is the expected failure.

**Why no erasure can remove it.** The name of a head is a hash of its start key. The store has no DELETE, and Ledger relies on that name to keep a paused
instance from creating the head again. So the name confirms a guess of the key for as long as the store exists. The key's text is also in the head, its parent and
the directory, which any instance may write again from its cache. Replacing it there needs heads with opaque IDs, which is a new storage format. That was not attempted.

**Why no split rule can avoid it.** Raw keys have no known structure. A rule that allowed only a few bytes after the common prefix could not split the keys of one large prefix.
Tables have a structure, and their start keys end inside the first identifier. See [removing data](removing-data.md#start-keys).

An export and an import into a new database choose new start keys from the remaining data.
