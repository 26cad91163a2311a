# A stalled S3 endpoint kept its share of the requests

**Found by** a model-run comparison of the documents with the promises. The changelog listed it as a limit.

**Symptom.** One of three endpoints accepted requests and never answered. It still got 100 of 300, each of which had to wait for its hedge.

**Cause.** The adapter skipped an endpoint only after a failed dial.

**Fix.** An endpoint that has answered nothing for 200 ms gets one request per second, until it answers. If all are stalled, they get requests in turn, so a slow store is treated as before.

**Test.** `TestStalledEndpointLosesItsShareUntilItAnswers`: at most 3 of 300 requests during the stall, and 100 after it.

**Cost.** Two uncontended locks per request. Under a light load, one lost reply takes an endpoint out of the rotation for a second.
