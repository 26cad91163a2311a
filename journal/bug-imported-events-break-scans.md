# Scans of the present failed behind imported events

**Found by** an independent model-run test of clients and connectors. Version 0.3 has the fault too.

**How it showed.** An import stored expired events again, and then a later event of their stream expired. `ledger table export`, scans across parents or with `Since`,
and the second page of such listings got `ErrHistoryUnavailable`, although none had `Query.After`.

**Cause.** [The earlier fix](bug-updated-append-breaks-cursor.md) covered only contiguous listings. The others built a new `read.Scan` for each internal page, whose start was taken for a consumer's position.

**Fix.** They derive each part with `Scan.SelectPart`, which keeps the start of the whole listing.

**Failed attempt.** The first version derived the parts after the loop had advanced the range. That lost a real `Query.After` across parents, and the test's check of the refusal showed it.

**Cost.** None.

**Test.** `TestListingsWithoutAfterContinueBehindImportedEvents` failed before the fix.
