# A null condition made a write unconditional

**Found by** a model-run review of the command line's input.

**Symptom.** `ledger commit` applied `{"op":"put",…,"expected":null}` over an existing value, and an add with `"min":null` had no bound.
fleetapi published `"config":null`, issued an admin token for `{"role":"agent","Role":"admin"}`, and stored an unpaired surrogate as U+FFFD.

**Cause.** `encoding/json` decodes null like an absent field, keeps the last of two fields, and replaces invalid text.

**Fix.** `ledger commit` refuses a null `expected`, `expected_base64`, `min` or `max`. fleetapi answers 400 to a null field, a repeated field or an unpaired surrogate.
It does not look inside a config.

**Rejected.** Reading null as "the key is absent". `jq` also prints null for a misspelt field, and `insert` already has that meaning.

**Tests.** `TestReadOperationsRefusesNullCondition`, `TestAmbiguousBodiesAreRefused`.

**Cost.** A script that wrote null for "no bound" must omit the field. fleetapi parses each body again.
