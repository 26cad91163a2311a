# Spreading a partition's objects

All nodes of a partition had one directory. The stand-in keeps a directory in one shard, so loading 2 billion records into about 100 partitions filled five of 80 disks.
One shard also took all node reads and writes of a busy partition. Heads always had other directories.

| Option | LISTs per swept epoch | Verdict |
| --- | --- | --- |
| A directory from the nonce | One per directory, or one that merges all shards | Not built. Sweeps are dearer, most of all for small partitions |
| A directory per epoch | 1 | Not built. The count of directories grows without bound |
| **The epoch modulo 256** | 1 | Chosen |

An epoch of a busy head lasts 13 s, and its new names share a directory. But 73 to 90% of a coarse partition's node PUTs reuse the name of an older node, in any stripe.
The loader spreads its objects over 256 epochs, so a loaded head starts at revision 65,536.

The stripe follows the head in the name, so one prefix still lists all objects of a head. S3 divides key ranges as load demands, and can cut between stripes.
That is not measured.

An ID says whether its name is from format 1. A head records its last revision in that format, and sweeps list both kinds of name up to one epoch above it.
