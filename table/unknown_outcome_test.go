package table_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
)

func TestSchemaChangeReportsUnknownOutcome(t *testing.T) {
	s := newSchema("tag")
	for name, changeSchema := range map[string]func(context.Context, *ledger.DB) error{
		"DropTable": func(ctx context.Context, db *ledger.DB) error {
			return s.agents.DropTable(ctx, db, jobtest.WithNewID())
		},
		"DropIndex": func(ctx context.Context, db *ledger.DB) error {
			return s.agents.DropIndex(ctx, db, "tag", jobtest.WithNewID())
		},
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

// The timeout grows until the call finishes.
func TestInterruptedSchemaChangeIsNotCalledUnapplied(t *testing.T) {
	s := newSchema("tag")
	for name, changeSchema := range map[string]func(context.Context, *ledger.DB) error{
		"DropTable": func(ctx context.Context, db *ledger.DB) error {
			return s.agents.DropTable(ctx, db, jobtest.WithNewID())
		},
		"DropIndex": func(ctx context.Context, db *ledger.DB) error {
			return s.agents.DropIndex(ctx, db, "tag", jobtest.WithNewID())
		},
		"BuildIndex": func(ctx context.Context, db *ledger.DB) error {
			return newSchema("tag", "placement").byPlacement.BuildIndex(ctx, db, table.BuildOptions{RefuseOlderWriters: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			retryableCount := 0
			for timeout, isFinished := roundTrip/2, false; !isFinished && !t.Failed(); timeout += max(roundTrip, timeout/8) {
				runDeployment(t, 1, func(t *testing.T, d deployment) {
					db := d.openDatabase()
					s.putTaggedAgent(t, db)
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					defer cancel()
					err := changeSchema(ctx, db)
					isFinished = ctx.Err() == nil
					indexes := requireResult(s.agents.ListIndexes(t.Context(), db))(t)
					isChanged := len(indexes) != 1 || indexes[0].State != table.IndexReady || s.putAgent(t, db, firstKey, agent{}) != nil
					if isChanged && errors.Is(err, ledger.ErrRetryable) {
						retryableCount++
						if strings.Contains(err.Error(), "not applied") || !errors.Is(err, context.DeadlineExceeded) {
							t.Errorf("timeout=%v: err=%v, expected a DeadlineExceeded that admits the change", timeout, err)
						}
					}
					requireSuccess(t, changeSchema(t.Context(), db))
				})
			}
			if retryableCount == 0 {
				t.Error("retryableCount=0, expected a timeout between two steps")
			}
		})
	}
}
