package admin_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// formatVersions omits the timestamp of a gap, which only has to precede the versions.
func formatVersions(ctx context.Context, db *ledger.DB, query ledger.HistoryQuery) (versions string, err error) {
	for version, err := range db.ScanHistory(ctx, "log/key", query) {
		if err != nil {
			return "", err
		}
		versions += fmt.Sprintf("(%q %t %s)", version.Value, version.Exists, version.Removal)
	}
	return versions, nil
}

// The primary removes versions that the standby has never had, with the earlier ones that it has.
// Before each PUT of the next passes, a read must give the answer of the previous checkpoint, that of the primary, or ErrRetryable.
func TestStandbyShowsNoVersionBeforeMissingOne(t *testing.T) {
	for name, removeVersions := range map[string]func(*testing.T, *ledger.DB){
		"erasure": func(t *testing.T, db *ledger.DB) {
			mustSucceed(t, db.EraseRange(t.Context(), ledger.KeyRange{Prefix: "log/"}, jobtest.WithNewID()))
		},
		"trim": func(t *testing.T, db *ledger.DB) {
			mustSucceed(t, db.DeclareRetention("log/", ledger.Retention{HistoryAge: time.Hour}))
			time.Sleep(2 * time.Hour)
			mustSucceed(t, db.ApplyRetention(t.Context()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { checkReadsDuringCatchUp(t, removeVersions) })
		})
	}
}

func checkReadsDuringCatchUp(t *testing.T, removeVersions func(*testing.T, *ledger.DB)) {
	database, store := ledgertest.NewDatabase(t), memstore.NewStore()
	database.EnableStoreTime()
	primary := database.OpenInstance().DB
	commitNumber := func(number int) ledger.Timestamp {
		commit, err := primary.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			tx.AppendValue("log/events/", fmt.Append(nil, number))
			tx.PutValue("log/key", fmt.Append(nil, number))
			return nil
		})
		mustSucceed(t, err)
		return commit.Timestamp
	}
	first := commitNumber(1)
	events, err := primary.GetRange(t.Context(), ledger.Query{Prefix: "log/events/"})
	mustSucceed(t, err)
	standby := copyOnce(t, store, primary)
	time.Sleep(time.Second)
	second := commitNumber(2)
	commitNumber(3)
	removeVersions(t, primary)
	commitNumber(4)

	reads := map[string]func(context.Context, *ledger.DB) (string, error){
		"history": func(ctx context.Context, db *ledger.DB) (string, error) {
			return formatVersions(ctx, db, ledger.HistoryQuery{})
		},
		"history after the first version": func(ctx context.Context, db *ledger.DB) (string, error) {
			return formatVersions(ctx, db, ledger.HistoryQuery{After: first})
		},
		"consumer": func(ctx context.Context, db *ledger.DB) (string, error) {
			entries, err := db.GetRange(ctx, ledger.Query{Prefix: "log/events/", After: events[0].Key})
			return fmt.Sprint(entries), err
		},
		"current value": func(ctx context.Context, db *ledger.DB) (string, error) {
			value, err := db.GetValue(ctx, "log/key")
			return string(value), err
		},
		"value at the second commit": func(ctx context.Context, db *ledger.DB) (string, error) {
			value, err := db.GetValue(ctx, "log/key", ledger.AsOf(second))
			return string(value), err
		},
	}
	getAnswer := func(db *ledger.DB, name string) string {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		answer, err := reads[name](ctx, db)
		for _, class := range []error{ledger.ErrRetryable, ledger.ErrHistoryUnavailable} {
			if errors.Is(err, class) {
				return class.Error()
			}
		}
		return fmt.Sprint(answer, " ", err)
	}
	previous, expected := map[string]string{}, map[string]string{}
	for name := range reads {
		previous[name], expected[name] = getAnswer(standby, name), getAnswer(primary, name)
	}
	readTurn := make(chan struct{}, 1)
	replicator := startReplicator(t, &interceptedStore{Store: store, beforePut: func(objectName string, _ []byte) error {
		readTurn <- struct{}{}
		defer func() { <-readTurn }()
		for name := range reads {
			if answer := getAnswer(standby, name); answer != previous[name] && answer != expected[name] && answer != ledger.ErrRetryable.Error() {
				t.Errorf("%s before a PUT of %s: %s, expected %s or %s", name, objectName, answer, previous[name], expected[name])
			}
		}
		return nil
	}}, primary)
	waitUntilCurrent(t, store)
	replicator.stopReplicator(t)
	for name := range reads {
		if answer := getAnswer(standby, name); answer != expected[name] {
			t.Errorf("%s at the end: %s, expected %s", name, answer, expected[name])
		}
	}
}
