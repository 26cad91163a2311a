# A name like `1e999000` stalled a put

**Found by** a model-run test on real processes.

**Symptom.** A put of a record of 3 KB took 33 s of CPU time, past its deadline. Its array elements had unknown members, and IDs such as the hexadecimal `3e812345`.

**Cause.** The merge compared any two texts that look like numbers as `big.Rat`, which expands the exponent to a million digits.

**Fix.** It compares a normal form of sign, digits and exponent, in linear time. No other caller gives a text with an exponent to `math/big`.

**Tests.** `TestComparisonExpandsNoExponent` fails without the fix. `TestNormalizedNumbersAreEqualIfTheirValuesAre` compares the normal form with `big.Rat` on all pairs of 364 texts.
