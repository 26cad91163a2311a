# Table writes that are exact or refused

Problem: under default settings, package `table` gave six wrong results. A declared unique index admitted duplicates until it was built.
JSON changed values. An older release erased newer fields. A changed index function deleted another record's entry. A record that could
not be decoded could not be removed. A restarted older release rebuilt a dropped index.

## Which entries does a record own?

Version 0.1 recomputed them from the old value, which trusts the codec and the function.

| Option | Verdict |
| --- | --- |
| Recompute, then read each entry to confirm it | One more round trip per put. Misses values that a changed function omits, and needs an index scan for an undecodable record. Kept only for records of format 1 |
| An envelope around the value | Not built. A backfill would have to add a version to every record's history, and `BytesCodec` values of format 1 can look like any envelope |
| A reverse index in its own key range | Not built. One more partition, so two more PUTs, in every indexed write |
| A manifest at the record's key plus `#` | Chosen. It shares the record's head and leaf, and is written only when the values change. Listings must skip it |

Virtual time at 50 ms per request, `TestFeaturesAtScale`, 100,000 records in 100 orgs, two indexes:

| | Version 0.1 | With manifests |
| --- | --- | --- |
| Indexed put, cold | 250 ms, 7 GETs, 5 PUTs | The same |
| Unique build | 34.5 s, 5,572 PUTs | 34.5 s, 6,217 PUTs |
| Non-unique build | 34.4 s, 1,671 PUTs | 35.3 s, 2,920 PUTs |
| Scan of the table | 5.35 s | 6.4 s |
| Scan of an index | 0.55 s | 0.55 s |

With 1,000 orgs the scan of an index takes 18.9 s and 85,333 GETs, against 6.7 s and 27,175 in [online-indexes.md](online-indexes.md).
That scan visits the orgs in rotation. The likely cause is that their leaves exceed the default cache by more; this was not confirmed.

Wrong guess: every maintained index gets a section. An index that goes from delete-only to dropping was never fenced in, so a writer
that does not know it could delete the record and orphan the manifest, which would fail a later insert. A dropping index has no section.

## A unique index before its build

| Option | Verdict |
| --- | --- |
| Build at the first write | Unbounded time in a request, and it locks out the older release. Chosen only for an empty table |
| Scan the table in the transaction, up to a limit | Not built. It works in tests and starts to refuse writes when production outgrows the limit |
| Refuse every write | Nobody could repair a duplicate |
| Refuse only new values | Chosen. `WithStagedRollout` is the explicit way to accept them |

Wrong guess: the state "building" is enough, since writers insert entries there. They do not see the records that the backfill has not
reached. Even after a whole pass, deleting the holder of a duplicate value frees an entry whose value another record has. The catalog
therefore keeps the hashes of the reported values, and only those stay refused.

## Values

Rules about types missed nested cases, and a search for `\ufffd` in the output depended on the Go version. The codec now decodes what it
encoded and compares. `reflect.DeepEqual` would refuse `time.Now()` and an empty slice with `omitempty`, and go-cmp is meant for tests, so the
comparison is our own. A method `Equal` counts only on a type that decodes itself: an entity's `Equal` often compares only its ID.

Refusing a put over unknown fields would stop the older release for a whole rollout, and a newer one that retired a field for good. A
three-way merge of the stored JSON, its re-encoding and the new value keeps them instead, without reflection on tags. Merging only when the
transaction has read the record would be free, but misses a read in one request and a put in the next. So `PutRecord` reads, and
`ReplaceRecord` is the blind write.

CPU of all changes together, `go test ./table -bench . -cpu 2`, three alternating runs on a busy machine: a put with three indexes, 100
per transaction, took 98, 95 and 100 µs before and 120, 126 and 120 µs after. A scan without indexes stayed at 3.5 to 3.8 µs per record.
The changes were not timed separately.
