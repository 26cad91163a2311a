# In a directory bucket, an erasure never ended

**Found by** a model-run test against a mock, with 220,000 empty objects in a partition and 100 ms per page.

**Cause.** To return objects in order, the adapter read all pages in one call. That call has a timeout of 20 s, and each hedge and retry started at the first page.

**Fix.** Ledger's listings carry the hint `AnyOrder`, and get the server's pages, each with its own timeout and hedge. `storeio.ListObjects` sorts the result.
Of the callers of `VisitObjects`, only `listExports` relied on the order, and now sorts too.

**Test.** `TestListingOfDirectoryBucketOutlastsRequestTimeout` lists 300 pages of 100 ms in virtual time, and timed out before.

**Rejected.** Keeping a partial listing in the adapter between calls. That needs an expiry, and memory for all markers.

**Cost.** A sort of each complete listing, which is already in order on other stores. A sweep in a directory bucket now holds one page instead of all.
