# A json.RawMessage read back with other bytes

**Fixed for compact messages. Open for whitespace and nil.**

**Found by** an independent model-run test of the tables.

**How it showed.** `{"alert": "cpu > 90"}` read back as `{"alert":"cpu \u003e 90"}`, and nil as `null`. That breaks a digest, a signature or a test for nil.

**Cause.** The codec's round trip check compared normalized messages on purpose. The manual did not list that exception.

**Fix.** The codec and the merge of unknown fields no longer escape characters for HTML, so every compact message keeps its bytes.
Package json always removes whitespace, and encodes nil and `null` alike. Those two differences remain, and the manual lists them.

**Failed attempt.** Refusing such messages [broke working programs](bug-raw-message-refused.md), and was undone.

**Tests.** `TestRawMessageIsStoredInCompactForm`. `TestRawMessageReadsBackAsWritten` is an expected failure.

**Cost.** None. Stored records read as before.

**Rejected.** Decoding `null` as nil would accept more programs, but change what existing records read as.
