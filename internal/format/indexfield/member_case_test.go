package indexfield

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
)

func TestIndexValueIsThatOfDecodedMember(t *testing.T) {
	expectation := knownbug.ExpectFailure(t, "member-case-hides-duplicate")
	const stored = `{"email":"bob@test","Email":"alice@test"}`
	var record struct {
		Email string `json:"email"`
	}
	if err := json.Unmarshal([]byte(stored), &record); err != nil {
		t.Fatal(err)
	}
	definition, err := ParseDefinition("value.email", []string{"string"})
	if err != nil {
		t.Fatal(err)
	}
	expected, err := definition.ComputeValues("", `{"email":"`+record.Email+`"}`, false)
	if err != nil {
		t.Fatal(err)
	}
	if actual, err := definition.ComputeValues("", stored, false); err == nil && !slices.Equal(actual, expected) {
		expectation.Errorf("values=%q, expected %q or a refusal", actual, expected)
	}
}
