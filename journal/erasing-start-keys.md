# Erasing start keys

**Problem.** A split stores the common prefix of two keys as a start key, and a hash of that names the head. After the erasure of `user/`, `user/adalovelace/p` stayed in four kinds of object, and the name confirmed a guess.
Future splits inside tenants and time-ordered indexes need such prefixes too.

| Option | Verdict |
| --- | --- |
| Separators that cannot hold an identifier | [Tried earlier](bug-start-key-keeps-identifier.md). Every key between two keys has their common prefix, so nothing below `app/sessions/` could split |
| Opaque head IDs, and an erasure that rewrites a boundary in place | Not built. Every link, page, cache and peer message would carry an ID. Moving a boundary changes two heads atomically, which is what a merge does. The copies of the old boundary would still have to be found |
| Boundaries encrypted with a key that an erasure destroys | Not built. Routing would need one more object per boundary, and the boundary must still be merged away first |
| **Merge the partition, retire its head, and salt the start key** | Chosen. Routing and commits are unchanged, and it also removes the text of start keys of earlier releases |

So format 3 has no opaque IDs. The salt has their effect: a start key with more than 3 application bytes ends with 8 random ones, so its hash confirms nothing once the key is gone.

## Steps

1. After its purges, an erasure selects each nearby start key that shares a prefix with an erased key and with no remaining version. A prefix of up to 2 bytes beyond the erasure's own bound does not count.
2. It merges those partitions, purges the bounds in the trees, and sweeps their objects.
3. It replaces each forwarding record with a **retired record**, which has two hashes and no key.
4. It removes the key from the directory and from all other heads. The retired record identifies every copy by its hash, so the scheduled sweeps repeat this step without knowing the erased range.

An instance that sees a start key disappear from a page does not publish it again.

## Failures on the way

- A range deletion uses a start key as its primary key, so a commit record kept it. Step 2 now removes those records.
- An empty object as the removed directory page hid a truncated page from the test of damaged objects. It is now an envelope without a payload.
- The search for a node needs the start key of the head that wrote it. A sweep of a retired head therefore checks only values. Reserved names already keep late nodes out.

## Cost and limits

Nothing was timed. An erasure in a merged range reads all heads once more. One that removes start keys takes a second purge and sweep, and reads all heads at least twice more.
A scan of exactly the prefix below a salted boundary reads two heads.

The names of unsalted heads stay: those of earlier releases. Version 0.6 [salts the boundaries of a load](bug-loaded-boundary-keeps-identifier.md).

## Restores

A backup fixes its parts in the first pass. A restore built the partitions of that pass, and so brought back start keys that had been erased since.

| Option | Verdict |
| --- | --- |
| Repeat the erasures in the restored database | Not built. The key would be stored first |
| Shorten each start key to one byte beyond the preceding key | Not built. Each part would need the last key of its predecessor, which another process restores |
| Restore each part with an erased start in the task of its predecessor | Built, on the guess that leaves store the bounds of their part. They do not |
| **Each pass lists the start keys that step 1 would select, by the floors of their heads. A restore joins those partitions** | Chosen. A pass reads every head once more, and one key for each start key inside an erased range |

A pass that version 0.4 has started lists none, and the next pass of version 0.5 makes up for it. Both tests in `restored_start_keys_test.go` failed before.
