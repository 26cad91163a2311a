# A slow listing of object versions never ended

**Fixed.** An independent model-run test of the new Azure guards found it, on a mock whose pages took 5 s. The erasure stayed at page 4 of 8 for three minutes.

**Cause.** The listing runs inside a GET, which is hedged every 2 s with a timeout of 20 s. The hedges queued for the listing's lock, so each got it with 2 s left, and its deadline canceled the page.

**Fix.** The request for a page has its own timeout, and outlives its caller. The next caller continues after it.

**Cost.** One request can run for up to a minute after the erasure's call has ended.

**Test.** `TestScanProgressesThroughCallsThatAreShorterThanPage`.
