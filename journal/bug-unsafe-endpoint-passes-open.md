# A store with one unsafe endpoint passed the test at open

**Found by** an independent model-run test of the store adapters.

**Symptom.** One of three endpoints ignored conditions. About half of the opens succeeded, and two instances then committed the same slug.

**Cause.** The test sent two PUTs per round, to whichever endpoints were next. It forgives an accepted PUT in the first round, which may have created the object, and the second round went elsewhere.

**Fix.** The S3 adapter sends each of these PUTs to every endpoint, and reports it as accepted if any accepts it. An endpoint that is down must not block the open. The adapter therefore keeps the probes,
and an endpoint gets no PUT before it has refused both. A context value marks a probe: an optional interface would be hidden by every wrapper that an application has around its store.

Servers behind one address cannot be addressed singly, and an endpoint is not tested again once it has passed.

**Tests.** `TestOneUnsafeEndpointFailsEveryOpen` and `TestEndpointThatMissedOpenIsProbedBeforeItsFirstPut`.

**Rejected.** Sending as many probes as there are endpoints: concurrent GETs and hedges shift the rotation, and a failed dial moves a probe to a neighbor.

**Cost.** An open sends two PUTs per endpoint instead of two in all. A stalled endpoint delays each round of the test by 500 ms.
