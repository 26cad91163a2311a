# Counts and sums

**Problem.** A count of 18,574 matches took 1.2 s and 1,003 GETs, because a listing loads every record. A `Counter` beside a table is wrong after the first tenant deletion, erasure, expiry or restore that the application does not see.

**Decision.** A count or sum is an index whose entries are subtotals. The record's manifest stores what it has contributed, and each write adds the difference without reading the subtotal.
Builds, fences, drops, erasures, backups and retention already handle index IDs and manifests. A removal subtracts what the manifest says, so it needs no Go type, and a repeated backfill adds nothing.

| Question | Chosen | Rejected, without a trial |
| --- | --- | --- |
| What a write subtracts | The stored contribution | One computed from the old record. During a build, nothing says whether that record has been counted |
| Overflow | Decimal numbers of any size. Only the read fails | A 64-bit add, with which one large sum would refuse deletions and erasures. Wrapping, which answers wrongly |
| A subtotal of 0 | The add deletes the key | Keeping it, which keeps an erased email address as a key. A later cleanup, which needs a read and a job |
| Where totals per tenant are | Under the index ID | In the tenant's range. That saves a partition per write, but exports, restores, deletions, feeds and drops would each have to treat those keys apart |
| Floats | No sum | Their addition depends on the order, so subtracting a record would not undo it |
| Verification | Contributions and negated subtotals go through the external sort, and must cancel | A map of all values, whose memory has no bound |
| `CountRange` | A scan of keys | Counts in tree pointers. They would change the node format, and be wrong for buffered deletions, intents and earlier times |

A record of a dropping index has no manifest section. For a total that was wrong: a writer that had not seen the drop counted the record again, before the readers were fenced. `has_readers` keeps the section.
