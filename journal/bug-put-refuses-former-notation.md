# A put is refused for a known value in a former notation

**Fixed.** **Found by** an independent model-run test of unknown fields. Version 0.3 accepts these puts. Nothing is lost.

**How it shows.** A put gets `ErrSchemaMismatch` in four cases:

- An enum writes names, and clamps its former numbers to the highest one, which the record has.
- A date writes its zero value as `null`, and the record has `"0001-01-01"`.
- A duration truncates the stored 250 ms to seconds. A [probe large enough to show that](bug-put-probe-hits-valid-number.md) can hang other decoders.
- The put changes a map whose key type writes the stored `v1.0` as `v1`.

**Cause.** `PutRecord` refuses to [replace an unknown value with a default](bug-put-adds-map-key.md), and learns what a type knows only by calling its decoder.

**Attempts.** Earlier rules accepted such puts. With them, independent tests lost the unknown number `7` to the default `1`, the language `"fr"` to `""`, and the key `v1.2.3` to `v1.2`.

**Why no rule can serve both.** An enum that knows 0 and 1 and clamps has the same decoder and encoder as one that knows only 0 and has the default `"high"`.
The stored `1` may be replaced in the first, and must be kept in the second. Likewise, nothing says that `v1.0` means `v1` while `v1.2` does not.

**Test.** The four cases of `TestPutAcceptsKnownValueInFormerNotation` were expected failures.

**How it ended.** A [schema version](schema-versions.md) says which notation is a former one. Three cases succeed with it, and the zero date also without it.
