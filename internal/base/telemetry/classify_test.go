package telemetry

import (
	"fmt"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

func TestReusedKeyAndUnavailableHistoryHaveOwnOutcomes(t *testing.T) {
	for expected, err := range map[string]error{
		"idempotency_key_reused": failure.ErrIdempotencyKeyReused, "history_unavailable": failure.ErrHistoryUnavailable,
	} {
		if outcome := ClassifyError(fmt.Errorf("call: %w", err)); outcome != expected {
			t.Errorf("err=%v: outcome=%q, expected %q", err, outcome, expected)
		}
	}
}
