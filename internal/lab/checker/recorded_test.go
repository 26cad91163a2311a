package checker_test

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/lab/checker"
)

// Request 60 reads an index at a timestamp. A later deletion of a record that was
// already absent commits below that timestamp, and does not change the result.
func TestCheckHistoryAcceptsLaterEquivalentVersionBelowSnapshot(t *testing.T) {
	content, err := os.ReadFile("testdata/later-no-op-below-snapshot.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	var operations []*checker.Operation
	for line := range bytes.Lines(content) {
		operation := &checker.Operation{}
		if err := json.Unmarshal(line, operation); err != nil {
			t.Fatal(err)
		}
		operation.Response.IsWideListing = operation.Request.ID == 60
		operations = append(operations, operation)
	}
	if report := checker.CheckHistory(operations, 1); len(report.Violations) > 0 {
		t.Fatalf("violations=%v, expected none", report.Violations)
	}
}
