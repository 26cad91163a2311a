package recordvalue

import (
	"math/big"
	"runtime"
	"testing"
)

func TestNormalizedNumbersAreEqualIfTheirValuesAre(t *testing.T) {
	var texts []string
	for _, sign := range []string{"", "+", "-", "--"} {
		for _, mantissa := range []string{"", ".", "0", "0.0", "1", "1.", "01", "10", ".1", "0.10", "1.5", "15", "1.1.1"} {
			for _, exponent := range []string{"", "e", "e0", "E1", "e+1", "e-1", "e-02"} {
				texts = append(texts, sign+mantissa+exponent)
			}
		}
	}
	for _, first := range texts {
		firstValue, isNumber := new(big.Rat).SetString(first)
		if normalized := normalizeNumber(first); isNumber != (normalized != "") {
			t.Errorf("text=%q normalized=%q, expected isNumber=%t", first, normalized, isNumber)
		}
		for _, second := range texts {
			if secondValue, _ := new(big.Rat).SetString(second); isNumber && secondValue != nil {
				if isEqual := firstValue.Cmp(secondValue) == 0; isEqual != (normalizeNumber(first) == normalizeNumber(second)) {
					t.Errorf("first=%q second=%q, expected isEqual=%t", first, second, isEqual)
				}
			}
		}
	}
}

// A hexadecimal ID can look like a number with a million digits.
func TestComparisonExpandsNoExponent(t *testing.T) {
	const maxByteCount = 200_000
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	match := compareScalars(`"1e999000"`, `"3e812345"`)
	runtime.ReadMemStats(&after)
	if byteCount := after.TotalAlloc - before.TotalAlloc; match != differentScalars || byteCount > maxByteCount {
		t.Errorf("match=%d byteCount=%d, expected different scalars and at most %d", match, byteCount, maxByteCount)
	}
}
