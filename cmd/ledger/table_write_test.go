package main

import (
	"strings"
	"testing"
)

func TestJSONValueMustBeValidUnicode(t *testing.T) {
	for _, text := range []string{"\"jos\xe9\"", "{\"\xfc\":1}", `["\udc00"]`} {
		if _, err := compactJSON(text); err == nil || !strings.Contains(err.Error(), "UTF-8") {
			t.Errorf("text=%q err=%v, expected a refusal that names UTF-8", text, err)
		}
	}
	if compacted, err := compactJSON("\uFEFF[ \"josé\", \"\\ud83d\\ude00\" ]\r\n"); err != nil || compacted != `["josé","\ud83d\ude00"]` {
		t.Errorf("compacted=%s err=%v, expected both strings unchanged", compacted, err)
	}
}
