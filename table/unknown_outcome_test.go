package table_test

import (
	"context"
	"errors"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

func TestSchemaChangeReportsUnknownOutcome(t *testing.T) {
	s := newSchema("tag")
	for name, changeSchema := range map[string]func(context.Context, *ledger.DB) error{
		"DropTable": s.agents.DropTable,
		"DropIndex": func(ctx context.Context, db *ledger.DB) error { return s.agents.DropIndex(ctx, db, "tag") },
		"BuildIndex": func(ctx context.Context, db *ledger.DB) error {
			return newSchema("tag", "placement").byPlacement.BuildIndex(ctx, db, table.BuildOptions{RefuseOlderWriters: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDeployment(t, 1, func(t *testing.T, d deployment) {
				s.putTaggedAgent(t, d.openDatabase())
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				if err := changeSchema(ctx, d.openStalledDatabase(cancel)); !errors.Is(err, ledger.ErrUnknownOutcome) || errors.Is(err, ledger.ErrRetryable) {
					t.Errorf("err=%v, expected ErrUnknownOutcome and not ErrRetryable", err)
				}
			})
		})
	}
}

// The token of the registration would resolve to a commit, which the caller would take for that of its write.
func TestUnknownOutcomeOfRegistrationIsRetryable(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_, err := d.openStalledDatabase(cancel).RunTransaction(ctx, func(tx *ledger.Tx) error {
			newSchema().agents.PutRecord(tx, agentKey{getOrg(0), 0}, agent{})
			return nil
		})
		requireError(t, err, ledger.ErrRetryable)
	})
}
