# The conversion of an index restarted `MaxAge`

**Found by** a model's reading of the code, and reproduced by a test.

**Symptom.** After `BuildIndex` had given an index its zero texts, each affected record had a new timestamp. It outlived its `MaxAge`, feeds showed a change, and a condition on its version failed.

**Cause.** The conversion put the record again, to run the ordinary maintenance of indexes.

**Fix.** It runs that maintenance without the put. An entry of a versioned index then names the record's version at the entry's timestamp, as after a backfill.

**Test.** `TestConversionKeepsVersionsOfRecords` fails without the fix, with and without `WithPagination`.

**Cost.** None: the conversion writes less.
