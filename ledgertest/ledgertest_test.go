package ledgertest_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
)

func addCharge(ctx context.Context, db *ledger.DB) (ledger.Commit, error) {
	return db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		tx.AddValue("charges", 1)
		return nil
	}, ledger.WithIdempotencyKey("charge-1"))
}

func TestFailNextCommitGivesDocumentedOutcome(t *testing.T) {
	for name, test := range map[string]struct {
		fault       ledgertest.CommitFault
		expectedErr error
		isApplied   bool
	}{
		"refused":      {ledgertest.CommitRefused, ledger.ErrRetryable, false},
		"request lost": {ledgertest.CommitRequestLost, ledger.ErrUnknownOutcome, false},
		"reply lost":   {ledgertest.CommitReplyLost, ledger.ErrUnknownOutcome, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				database := ledgertest.NewDatabase(t)
				first, second := database.OpenInstance(), database.OpenInstance()
				first.FailNextCommit(test.fault)
				_, err := addCharge(t.Context(), first.DB)
				if !errors.Is(err, test.expectedErr) {
					t.Fatalf("err=%v, expected %v", err, test.expectedErr)
				}
				if unknown, isUnknown := errors.AsType[*ledger.UnknownOutcomeError](err); isUnknown {
					if _, isCommitted, err := second.ResolveToken(t.Context(), unknown.Token); err != nil || isCommitted != test.isApplied {
						t.Errorf("isCommitted=%v err=%v, expected %v", isCommitted, err, test.isApplied)
					}
				}
				if commit, err := addCharge(t.Context(), first.DB); err != nil || commit.IsReplay != test.isApplied {
					t.Errorf("retry: IsReplay=%v err=%v, expected %v", commit.IsReplay, err, test.isApplied)
				}
				if value, err := second.GetValue(t.Context(), "charges"); string(value) != "1" {
					t.Errorf("charges=%q err=%v, expected 1", value, err)
				}
			})
		})
	}
}

func TestDisconnectStoreAffectsOneInstanceUntilReconnect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 40 * time.Millisecond
		database := ledgertest.NewDatabase(t)
		first, second := database.OpenInstance(), database.OpenInstance()
		first.SetProfile(faultstore.Profile{MinLatency: latency, MaxLatency: latency})
		first.DisconnectStore()
		if _, err := addCharge(t.Context(), second.DB); err != nil {
			t.Fatal(err)
		}
		if _, err := first.GetValue(t.Context(), "charges"); !errors.Is(err, ledger.ErrRetryable) {
			t.Errorf("disconnected: err=%v, expected ErrRetryable", err)
		}
		first.ReconnectStore()
		startedAt, getCount := time.Now(), first.GetRequestCounts().GetCount
		value, err := first.GetValue(t.Context(), "charges")
		if string(value) != "1" || time.Since(startedAt) < latency || first.GetRequestCounts().GetCount == getCount {
			t.Errorf("reconnected: value=%q err=%v duration=%v, expected 1 from a GET of %v", value, err, time.Since(startedAt), latency)
		}
	})
}

func TestOpenDatabaseReturnsIndependentDatabases(t *testing.T) {
	for range 2 {
		if commit, err := addCharge(t.Context(), ledgertest.OpenDatabase(t)); err != nil || commit.IsReplay {
			t.Fatalf("IsReplay=%v err=%v, expected a first commit", commit.IsReplay, err)
		}
	}
}
