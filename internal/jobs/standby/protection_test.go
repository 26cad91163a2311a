package standby

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

// A follower that waits for its standby never moves its protection.
func TestStalledFollowerDelaysRetentionForOneDay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, database := t.Context(), ledgertest.NewDatabase(t)
		database.EnableStoreTime()
		primary, f := database.OpenInstance().DB, &follower{Replica: &Replica{}}
		for _, value := range []string{"replaced", "current"} {
			commit, err := primary.RunTransaction(ctx, func(tx *ledger.Tx) error {
				tx.PutValue("key", []byte(value))
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
			f.primary, f.pass.Timestamp = engine.UnwrapHandle(primary), uint64(commit.Timestamp)-1
		}
		if err := errors.Join(f.moveProtection(ctx), primary.DeclareRetention("key", ledger.Retention{HistoryAge: time.Hour})); err != nil {
			t.Fatal(err)
		}
		for _, expected := range []error{nil, ledger.ErrHistoryUnavailable} {
			time.Sleep(policy.MaxRemovalDelay/2 + time.Minute)
			passErr := primary.ApplyRetention(ctx)
			if _, err := primary.GetValue(ctx, "key", ledger.AsOf(ledger.Timestamp(f.pass.Timestamp))); passErr != nil || !errors.Is(err, expected) {
				t.Errorf("passErr=%v err=%v, expected %v", passErr, err, expected)
			}
		}
	})
}
