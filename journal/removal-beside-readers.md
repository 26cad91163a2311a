# Removal beside long readers

## Problem

Each of these had a failing input against version 0.2.

- An instance that declared 7 days, and ran for 5 s, deleted events that the fleet kept for 400 days.
- With a `MaxAge` of 12 hours, an expired value stayed readable for one pass, which is 45 minutes. An export of the target size takes hours.
- Erasing one record made every earlier state of its indexes unreadable. After 256 erased ranges, a partition lost the history of the tenants between them.
- An ordered feed held a value until its checkpoint, and delivered it after the erasure had returned.

## Where policies and protections live

| Option | Result |
| --- | --- |
| Keys in the database | Every renewal would be a version that is kept forever, and exported. Not built |
| One object per reader | The store has no DELETE, so a pass would list every reader that ever ran. A LIST does not order a pass and a new reader. Not built |
| **One object, written by conditional PUT** | Version 0.2 ignores it. A pass takes 3 GETs and 2 PUTs more |

Reading the protections before a pass is not enough: a pass that then pauses overtakes a restore that has checked its floors. So the pass
stores its cutoff in the same PUT. Refusing every timestamp below that cutoff would refuse tenants that have lost nothing. The new reader
instead finishes the trim in its own keys, after which the floors are final.

A feed first protected its checkpoint. That was a wrong guess: the position of an idle partition never rises, so one idle feed would
stop retention for good. A partition whose changes are all delivered now counts as one minute old. Such feeds share one entry per policy, so
their PUTs do not grow with the fleet. A consumer that fails at one cursor forever renews its protection at each restart, hence the limit of 24 hours.

## An erasure beside an export

The commit "Store retention policies and protect timestamps" also listed running erasures in the object, so that an export could omit their
records and index entries. It took 2 GETs and 2 PUTs per erasure, and always ends in one pass. It lost because `EraseHistory` keeps the record: omitting
that loses live data. An overtaken export continues with an increment instead. That increment reads each affected index partition
again, so omission is the option to revisit if erasures are ever too frequent for the increments to catch up.

## Floors that spare other keys

An exact marker would have to store the erased key. Three rules narrow the floors without one, all in storage format 2.

| Rule | Gain by itself |
| --- | --- |
| A read of one key that finds a version ignores the floors of erasures, because a purge removes the oldest versions first | No lookup of a surviving record fails |
| An index floor has a Bloom filter, 2 bits of 64, of the first elements of its entries | A listing of another prefix fails for about 1 in 2,000 single erasures (computed), instead of all |
| Floors with the longest common prefix are joined first, instead of the oldest | 512 erasures in two tenants leave the tenant between them readable |

Narrowing an index floor to the gap between its surviving neighbours would be exact, but stores keys that a later erasure must destroy.
Three bits per value would come close to confirming a guessed email address.

## Erased values in feeds

An erasure waits 2 s after its last purge. A feed therefore rechecks only changes from a revision that is older than that, and reads a
version again only if the head has purged one that late. A feed that keeps up sends no further request.
