package main

import (
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
)

func TestReadOperationsNamesInvalidLine(t *testing.T) {
	const validLine = `{"op":"put","key":"k","value":"v"}` + "\n"
	for line, expectedText := range map[string]string{
		`{"op":"upsert","key":"k","value":"v"}`:                                    `"op" is "upsert"`,
		`{"op":"put","value":"v"}`:                                                 `"key" is missing`,
		`{"op":"put","key":"","value":"v"}`:                                        "the key is empty",
		`{"op":"put","key":"k"}`:                                                   `"value" is missing`,
		`{"op":"put","key":"k","value":"v","expected":"w"}`:                        `unexpected field "expected"`,
		`{"op":"put","key":"k","value":"v","max":1}`:                               "unexpected field",
		`{"op":"delete","key":"k","value":"v"}`:                                    `unexpected field "value"`,
		`{"op":"compare-and-set","key":"k","value":"v"}`:                           `"expected" is missing`,
		`{"op":"add","key":"k"}`:                                                   `"delta" is missing`,
		`{"op":"add","key":"k","delta":1.5}`:                                       "64-bit integer",
		`{"op":"add","key":"k","delta":1,"value":"2"}`:                             "unexpected field",
		`{"op":"add","key":"k","delta":1,"min":3,"max":2}`:                         "min 3 is above max 2",
		`{"op":"delete","key":"` + strings.Repeat("k", ledger.MaxKeySize+1) + `"}`: "the limit is 1024",
	} {
		_, err := readOperations(strings.NewReader(validLine + line + "\n" + validLine))
		if err == nil || !strings.HasPrefix(err.Error(), "line 2: ") || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("line=%.60s: err=%v, expected line 2 and %q", line, err, expectedText)
		}
	}
	if _, err := readOperations(strings.NewReader(strings.Repeat(validLine, 2*ledger.MaxTransactionKeys))); err == nil || !strings.HasPrefix(err.Error(), "line 4097: ") {
		t.Errorf("err=%v, expected the operation limit in line 4097", err)
	}
}

func TestReadOperationsRefusesNullCondition(t *testing.T) {
	for _, line := range []string{
		`{"op":"put","key":"k","value":"v","expected":null}`,
		`{"op":"put","key":"k","value":"v", "Expected" : null}`,
		`{"op":"delete","key":"k","expected_base64":null}`,
		`{"op":"add","key":"k","delta":-1,"min":null}`,
		`{"op":"add","key":"k","delta":1,"max":null}`,
	} {
		if _, err := readOperations(strings.NewReader(line)); err == nil || !strings.Contains(err.Error(), "is null") {
			t.Errorf("line=%s: err=%v, expected a refusal of null", line, err)
		}
	}
	if _, err := readOperations(strings.NewReader(`{"op":"compare-and-set","key":"k","expected":"null","value":"\"min\":null","value_base64":null}`)); err != nil {
		t.Errorf("line without a null condition: %v", err)
	}
}

func TestEscapeControlCharactersKeepsOnlyLinesAndTabs(t *testing.T) {
	const expected = "é\t\\x1b[2J\\r\\u009b\\xff\\u202e\n"
	if escaped := escapeControlCharacters("é\t\x1b[2J\r\u009b\xff\u202e\n"); escaped != expected {
		t.Fatalf("escaped=%q, expected %q", escaped, expected)
	}
}
