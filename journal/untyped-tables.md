# Reading tables without their Go types

Problem: with 600,000 typed records stored, `ledger list` printed nothing and exited 0. The catalog has each table's key types and
index definitions, and tuples describe themselves, so the typed read path is reused with tuples as keys and bytes as values.

Logs and counters are not in the catalog.

| Option | Verdict |
| --- | --- |
| Register them at their first write | Not built. It adds a catalog read to a cold append, and format 1 data would still need a search |
| Search the keys, one seek per parent and collection | Exact, but grows with the parents: 0.34-0.40 s for 1,000 on a local directory. Used by `export`, by `--all-parents`, and for a name that the sample lacks |
| Search 64 prefixes in each of a group's first 32 partitions | 0.03 s. The default of `list`, which says when parents remain |

An event's key ends in its commit timestamp, so a query by time is a key range in each stream and needs no index. It shares the walk
that lists a table across parents.

What failed: a scan of all 600,000 records in the order of an index that rotates through the orgs was stopped, unfinished, after more
than two minutes. Its first 20,000 records took 1.7 s, and the scan in key order takes 1.2-2.7 s. Consecutive entries name records in
different leaves. Larger pages, read in record order, were not tried.
