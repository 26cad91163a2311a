# History floors

## Problem

One transaction writes `a` and `z`, and a later one rewrites `z`. An export without history holds the old `a` and the new `z`, each with its timestamp. In the
restored database, a read at the first commit returned `a` without `z`: half a transaction. Anything that removes versions has the same problem.

## Options

| Option | Verdict |
| --- | --- |
| Give every restored record the export's timestamp | Earlier reads see an empty database, which is as wrong. Index entries refer to their records' timestamps |
| One floor in the descriptor | Enough for a restore. Instances cache the descriptor, so the floor could never rise, and it has no ranges |
| One number per head | Removing one key's history would refuse old reads of its whole partition, and a merge would spread that |
| **A list of (range, timestamp) per head** | Chosen. One byte in a head without floors, and no request |

A floor is in the same object as the roots of the trees, so a reader has either the old versions or the floor that explains their absence. One that holds an old
revision and meets a reclaimed node reloads the head, and checks again. Splits and merges pass floors on unclipped, so an export does not depend on the layout.

A head's highest commit timestamp is kept at or above its floors. Without that, a new snapshot of a partition that was last written before the export would be
below the floor.

A range read checks the whole rest of its range in a head, even if its limit would stop it before the floor's keys. That refuses a little too much and keeps the
check in one place. Index lookups fetch records by exact version and need no check of their own.

A whole history is not refused, because that would make histories useless after every restore. Its oldest version is usually below the floor, and paging continues
from it, so `After` is refused only below both.

## Times before the first commit

`export --as-of $(date +%s)` asks for January 1970. A floor at the database's creation was rejected: format 1 records no such time, and one wrong clock at creation
would move all timestamps. The history before the first commit is also not missing; it is empty, and reads keep saying so. An export from then is never intended, so
it is refused, after a search for any earlier version that runs only if the export was empty. The command line refuses numbers that can only be seconds or milliseconds.
