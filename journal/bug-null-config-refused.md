# fleetapi refused a null config

**Found by** an independent model-run test of clients and connectors.

**Symptom.** A publish with `"config":null` got 400, although docs/fleetapi.md allows any JSON value.

**Cause.** [The refusal of null fields](bug-null-condition.md) also covered `config`. Its reason, that `encoding/json` decodes null like an
absent field, does not hold for a `json.RawMessage`.

**Fix.** `validateFields` accepts null for `config`. A missing or repeated config, and every other null field, still get 400.

**Tests.** `TestNullConfigIsPublished`. `TestAmbiguousBodiesAreRefused` had required the refusal, and now requires that of a null slug, with its message.

**Cost.** A script that sends a null config by mistake publishes it.
