# Reads in large partitions

## Problem

With 50,000 records per org, which is 2 billion at the full scale, `poll`, `list` and `history` missed their p99 targets on real
machines: 208, 273 and 281 ms against 200, 250 and 250. A quarter of the reads go to orgs above 268 MB, whose live tree has three levels.
Yet these reads want only the newest configs and events, or the few members and agents beside them.

## Options

| Option | Verdict |
| --- | --- |
| A fanout of 1,024 | By arithmetic, 15% of the reads still find three levels, and an inner node grows to 90 KB of pointers |
| Keep the newest 32 KiB in the top node's buffer (the earlier design, still used for a log below an inner node) | Covers under half of the active configs, and every flush rewrites that node |
| Cache the upper nodes | One of 600 instances reads even a hot org less often than that flushes |
| Split an org between its tables | Its commits would span several heads, at two more PUTs each |
| **Root pointers of different heights** | Chosen |

A root that is too long used to get a new level above all its pointers. Now only its longest run of one height moves down, into the node
before it or into a new one. The last four leaves of a log stay, and so does the leaf on either side of it. A leaf belongs to a log if its oldest
entry is newer than the middle of the timestamps before it, which random keys never satisfy, so their trees keep one height and their buffers.

Two traps appeared on paper. The leaf in which one table ends and the next begins has an old entry, so it does not look like part of the log, and
yet it takes the appends. And with two logs, a full root may have no run of a quarter of its length, so short runs may move too if the tree gets no deeper.

## Measurements

`TestVirtual -workload=fleet -scale=0.05 -records=100000000 -duration=120s -tick=1ms`, one run each. The second row includes
[the key filters](key-filters.md), which act on `publish` alone.

| p50 / p99, ms | `poll` | `lookup` | `list` | `history` | `publish` | Node PUTs and markers per flush |
| --- | --- | --- | --- | --- | --- | --- |
| One height | 54 / 186 | 186 / 275 | 146 / 230 | 159 / 248 | 178 / 327 | 2.79 |
| **Log tails in the root** | 54 / 137 | 167 / 240 | 98 / 157 | 138 / 228 | 172 / 320 | 2.46 |

`history` gains because it also looks for the key in the live tree. Its own tree keeps one height: 64 pointers of an org are 64 logs, which no root holds.

The price is that the old entries of a log share the root with the tails, so they reach each further level sooner. With three or more
logs in one partition, only two or three keep their tails.

## Leaves that end with a table

The leaf with an org's newest configs also held its members, for good: an even split always left the end of one table with the start of the next. So each
flush rewrote the members and evicted them from every cache. A leaf is now cut where a key family of at least half a leaf ends.
`-scale=0.01 -read-factor=0.2 -warm-up=400s -duration=300s`, one run each; LISTs inflate the bill at this scale.

| Records | Cuts | PUTs per commit | Bill, $ | Node GETs | `list` p50, ms |
| --- | --- | --- | --- | --- | --- |
| 0.8 million | Even | 3.81 | 23.27 | 13,772 | 87 |
| | **At families** | 3.73 | 22.81 | 9,666 | 71 |
| 20 million | Even | 3.81 | 23.24 | 14,743 | 87 |
| | **At families** | 3.73 | 22.81 | 10,372 | 71 |

Wrong guesses: a log does not end where the next pointer is taller, only where it is older; a carry in decimal keys left false tails in the
middle of a log until that was fixed. And letting any single pointer move down first made 500 joined trees 14 levels deep instead of at most 8.
