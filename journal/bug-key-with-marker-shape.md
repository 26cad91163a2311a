# A key with the shape of a marker or an append was misread

**Found by** an independent model-run test on real processes.

**How it showed.** Feeds omitted a key that ends with `@00`, 38 hexadecimal digits, a letter from `g` to `v` and two more digits. An import into an existing database dropped it, and could write a marker over it.
A listing after an absent key with the shape of an append got `ErrHistoryUnavailable`.

**Cause.** The shape of a key served as its type.

| Option | Verdict |
| --- | --- |
| Refuse such keys | Rejected. Programs that follow the manual would break, and stored keys would stay misread |
| A flag on markers, or on the application's tombstones | Rejected on paper. Stored markers and old exports have none, and a range deletion derives its tombstones |
| **A marker's key never has a value** | Chosen. The stored history decides, also for existing data |

**Fix.** A feed, an export, a trim and the summary of a stream take a tombstone for a marker only if no value precedes it. An import writes such a deletion only over a value, and writes no marker over one.
`ParseAppendKey` checks all digits. A position without a version is refused only if it can have been an append: a floor covers it, its stream has had an append, or the database has had a load or a raw import.

**What stays.** A feed omits the deletion of such a key that had no value. A key with the exact shape of an append counts as an event of its prefix once it expires, or in a database with an import, because imports write events with puts.

**Cost.** A feed reads one earlier version for each marker. An import reads the keys of its markers. The check of a position without a version lists the jobs. Other reads are unchanged.

**Tests.** Five of the six in `key_shapes_test.go` failed before the fix. The sixth keeps the refusal of a position from another database.
