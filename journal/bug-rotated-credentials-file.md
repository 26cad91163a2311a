# A rotated credentials file was not read again

**Found by** an independent model-run test of the store adapters.

**Symptom.** An agent wrote a new session token to the shared credentials file. Once the earlier one expired, every call got `ErrRejected` until a restart.

**Cause.** The SDK reads the file once, into a static provider. The adapter only invalidated the cache around that provider.

**Fix.** When the server refuses credentials of the default chain, the adapter loads the chain again. That includes keys that a rotation has revoked, and a refusal by STS.
It keeps the earlier provider unless the new one returns credentials from the same source: with a half-written file, the chain would move on to another identity.
A provider that the caller supplies, also through `NewStoreFromClient`, is only invalidated, because the adapter does not know how it was made.

**Test.** `TestRotatedCredentialsFileIsReadAgain`. The reload after a refusal by STS has no test.

**Cost.** While credentials are invalid, a refused request reads their source again. Concurrent requests share one reload.
