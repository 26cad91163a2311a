# The erasure of a key between those of an import interrupted it for good

**Found by** a model-run reading of the manual, which listed it as a limit.

**How it showed.** The scope of an import has at most 128 ranges, so above 128 keys it covers other keys too.

**Cause.** An erasure knew only the scope.

**Fix.** A running import stores a Bloom filter of its keys and of their prefixes that end with a separator. An erasure that misses the filter lets it continue.
Letting the import check its keys against recorded erasures would be exact, but version 0.5 would not make that check, and the record would hold erased keys.

**Tests.** `TestErasureBetweenKeysOfLargeImportDoesNotStopIt`.

**Cost.** The start stores 8 bytes for each record, up to 1 MiB. With millions of records the filter passes most keys, and so does a range whose prefix ends in no separator. Such an erasure still interrupts the import.
