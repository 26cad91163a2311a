package jobs

import (
	"fmt"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
)

// MaxIDSize is the most bytes of a job ID.
const MaxIDSize = 200

// CheckID returns failure.ErrInvalidArgument unless id is a valid job ID.
func CheckID(id string) error {
	if id == "" {
		return fmt.Errorf(`%w: this operation needs a job ID that identifies its repetitions, such as ledger.WithJobID("ticket-4711"), `+
			`JobID: "ticket-4711" in an options struct, or --job ticket-4711 on the command line`, failure.ErrInvalidArgument)
	}
	if len(id) > MaxIDSize || strings.ContainsFunc(id, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return fmt.Errorf("%w: a job ID must have 1 to %d printable ASCII characters, without spaces", failure.ErrInvalidArgument, MaxIDSize)
	}
	return nil
}

// GetID returns the argument of ledger.WithJobID, which must be the only kind of option in options.
func GetID[Option ~func(*engine.TransactionOptions)](options []Option) (string, error) {
	var combined engine.TransactionOptions
	for _, option := range options {
		option(&combined)
	}
	if combined != (engine.TransactionOptions{JobID: combined.JobID}) {
		return "", fmt.Errorf("%w: the only option of this call is WithJobID", failure.ErrInvalidArgument)
	}
	return combined.JobID, CheckID(combined.JobID)
}
