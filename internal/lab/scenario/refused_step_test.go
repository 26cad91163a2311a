package scenario_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

func TestRefusedStepIsRetriedForBoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := engine.UnwrapHandle(ledgertest.NewDatabase(t).OpenInstance().DB)
		for refusalCount, expected := range map[int]error{20: nil, 10_000: overload.ErrShed} {
			callCount := 0
			err := e.RunStep(t.Context(), "schema_step", func(context.Context) error {
				if callCount++; callCount <= refusalCount {
					return overload.ErrShed
				}
				return nil
			})
			if !errors.Is(err, expected) {
				t.Errorf("refusalCount=%d: err=%v, expected %v", refusalCount, err, expected)
			}
		}
	})
}
