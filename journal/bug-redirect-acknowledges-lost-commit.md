# A redirect acknowledged a commit that was never stored

**Found by** an independent model-run test of the store adapters.

**Symptom.** A store from `NewStoreFromClient` had a plain `http.Client`, and its gateway answered 302 to a maintenance page. `RunTransaction` returned nil, and another instance then claimed the same slug.

**Cause.** `net/http` follows 301, 302 and 303 with a GET. The adapter took any 2xx with an ETag for the answer to its PUT.

**Fix.**
- The adapter uses a copy of an `http.Client`, or of the SDK's client, that follows no redirect.
- A client of another type may still follow one. `Response.Request.Response` shows that, and the target's response is discarded, whatever its status. The error is `ErrRejected`, or transient if the target received the PUT itself.
- A gateway can also serve its page without a redirect. A PUT now needs 200, 201 or 204 without a body, and a GET or LIST needs 200.

A server that answers a PUT with an ETag and an empty 200, and stores nothing, cannot be told from a store.

**Tests.** `TestResponseOfRedirectTargetIsNeverAccepted` and `TestSuccessStatusOfAnotherServerIsTransient`.

**Wrong guess.** The SDK's default client was the control of the reproduction, and was thought safe. It follows 307 and 308, and failed the new test too.

**Cost.** With the SDK's default HTTP client, the store has its own connection pool, and a 307 is `ErrRejected`, as with `OpenStore`.
