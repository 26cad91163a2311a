# Three faults of a directory bucket's sessions

**Found by** a model-run test against a mock.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| One lost reply to `CreateSession` stalled all requests for 5 s, although the session was valid for another minute | `aws.CredentialsCache` blocks every caller during a renewal | Renewal in the background, as in the SDK's own provider. A request that is 500 ms old gets no further callers, so a hedge also overtakes a lost first one | `TestLostSessionReplyDelaysOnlyRequestsWithoutSession` |
| An expired token was retried until the timeout | Only 403 and `NoSuchBucket` were refusals | The classification of all other requests | The check `error-responses` of `TestHTTPAdaptersPassGuardChecks` |
| A policy that requires encryption headers refused every request | Only PUTs had them | `CreateSession` has them. The SDK's documentation says that the session's settings apply to its objects | `TestSessionHasEncryptionHeaders` |

**Rejected.** The SDK's provider. It is not exported, and runs the middleware that the adapter avoids.

**Cost.** One mutex per request. While renewals fail, up to two `CreateSession` requests per second for the last 50 s of a session.
