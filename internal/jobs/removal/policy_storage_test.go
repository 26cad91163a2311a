package removal_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/registry"
	"github.com/nuvola-fleet/ledger/objectstore"
)

var oneYear = ledger.Retention{MaxAge: 365 * 24 * time.Hour}

func matchRegistry(request scenario.Request) bool {
	return strings.HasSuffix(request.Name, "retention/registry")
}

// timedConnection reports the correct time.
type timedConnection struct{ *scenario.Connection }

func (timedConnection) GetTimeBounds() (objectstore.TimeBounds, bool) {
	now := time.Now().Round(0)
	return objectstore.TimeBounds{Earliest: now, Latest: now}, true
}

func (d *database) openTimedInstance(options ...ledger.Option) (*ledger.DB, *scenario.Connection) {
	d.t.Helper()
	connection := scenario.NewConnection(d.GetStore())
	db, err := ledger.OpenDatabase(d.t.Context(), timedConnection{connection}, append(options, ledger.WithLogger(slog.New(slog.DiscardHandler)))...)
	d.requireError(err, nil)
	d.t.Cleanup(func() { _ = db.Close(d.t.Context()) }) // It reports that the context has ended.
	return db, connection
}

func (d *database) requirePolicyCount(expectedCount int) {
	d.t.Helper()
	partitions := engine.UnwrapHandle(d.db).GetResolver().Partitions
	policies, err := registry.NewRegistry(partitions.Store, partitions.Directory.Names).ReadPolicies(d.t.Context())
	if d.requireError(err, nil); len(policies) != expectedCount {
		d.t.Fatalf("policyCount=%d, expected %d", len(policies), expectedCount)
	}
}

func TestCloseStoresEveryDeclaredPolicy(t *testing.T) {
	const policyCount = 1000
	runInDatabase(t, func(t *testing.T, d *database) {
		instance, startedAt := d.openInstance(), time.Now()
		for index := range policyCount {
			d.requireError(instance.DeclareRetention(getTenantPrefix(index), oneYear), nil)
		}
		d.requireError(instance.Close(t.Context()), nil)
		t.Logf("duration=%v requests=%+v", time.Since(startedAt), instance.GetRequestCounts())
		d.requirePolicyCount(policyCount)
	})
}

func TestCloseReportsUnstoredPolicy(t *testing.T) {
	for _, storeErr := range []error{objectstore.ErrRejected, objectstore.ErrThrottled} {
		runInDatabase(t, func(t *testing.T, d *database) {
			db, connection := d.openTimedInstance()
			connection.FailRequests(matchRegistry, storeErr)
			d.requireError(db.DeclareRetention("a/", oneYear), nil)
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			if err := db.Close(ctx); err == nil || ctx.Err() != nil || !strings.Contains(err.Error(), "retention") {
				t.Errorf("storeErr=%v: err=%v, expected an early error about the policy", storeErr, err)
			}
		})
	}
}

func TestCloseStoresPolicyAfterFailedAttempt(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		db, connection := d.openTimedInstance()
		rule := connection.FailRequests(matchRegistry, objectstore.ErrRejected)
		d.requireError(db.DeclareRetention("a/", oneYear), nil)
		d.requireError(putValueOn(t.Context(), db, "a/1"), nil)
		rule.StopMatching()
		d.requireError(db.Close(t.Context()), nil)
		d.requirePolicyCount(1)
	})
}

func putValueOn(ctx context.Context, db *ledger.DB, key string) error {
	_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		tx.PutValue(key, []byte("value"))
		return nil
	})
	return err
}

// The process can be killed after any commit.
func TestCommitFollowsStorageOfItsPolicy(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		db, connection := d.openTimedInstance()
		rule := connection.SuspendRequests(matchRegistry)
		d.requireError(db.DeclareRetention("a/", oneYear), nil)
		d.requireError(putValueOn(t.Context(), db, "b/1"), nil)
		d.requireError(putValueOn(t.Context(), db, "a/1"), ledger.ErrRetryable)
		time.AfterFunc(time.Second, rule.ReleaseRequests)
		d.requireError(putValueOn(t.Context(), db, "a/1"), nil)
		d.requirePolicyCount(1)
	})
}

func TestAppendAndRangeDeletionFollowStorageOfTheirPolicy(t *testing.T) {
	for name, write := range map[string]func(tx *ledger.Tx, prefix string){
		"append":   func(tx *ledger.Tx, prefix string) { tx.AppendValue(prefix+"events/", []byte("value")) },
		"deletion": func(tx *ledger.Tx, prefix string) { tx.DeleteRange(ledger.KeyRange{Prefix: prefix}) },
	} {
		t.Run(name, func(t *testing.T) {
			runInDatabase(t, func(t *testing.T, d *database) {
				db, connection := d.openTimedInstance()
				commit := func(prefix string) error {
					_, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
						write(tx, prefix)
						return nil
					})
					return err
				}
				rule := connection.SuspendRequests(matchRegistry)
				d.requireError(db.DeclareRetention("a/", oneYear), nil)
				d.requireError(commit("b/"), nil)
				d.requireError(commit("a/"), ledger.ErrRetryable)
				time.AfterFunc(time.Second, rule.ReleaseRequests)
				d.requireError(commit("a/"), nil)
				d.requirePolicyCount(1)
			})
		})
	}
}

// The pass is paused after its read of the clock reports, while an instance whose clock is slow by more than the age commits.
func TestPausedPassKeepsCommitsOfSlowClock(t *testing.T) {
	for _, retention := range []ledger.Retention{{MaxAge: time.Hour}, {HistoryAge: time.Hour}} {
		runInDatabase(t, func(t *testing.T, d *database) {
			time.Sleep(3 * time.Hour)
			db, connection := d.openTimedInstance()
			rule := connection.SuspendReplies(func(request scenario.Request) bool { return strings.HasSuffix(request.Name, "clock-lags") })
			d.requireError(db.DeclareRetention("a/", retention), nil)
			<-rule.GetMatched()
			slow, _ := d.openTimedInstance(func(settings *config.Config) {
				settings.GetWallTime = func() time.Time { return time.Now().Add(-2 * time.Hour) }
			})
			d.requireError(errors.Join(putValueOn(t.Context(), slow, "a/1"), putValueOn(t.Context(), slow, "a/1")), nil)
			rule.ReleaseRequests()
			time.Sleep(time.Minute)
			d.requireError(d.getReadError("a/1"), nil)
			valueCount := 0
			for version, err := range d.db.ScanHistory(t.Context(), "a/1", ledger.HistoryQuery{}) {
				if d.requireError(err, nil); version.Exists {
					valueCount++
				}
			}
			if valueCount != 2 {
				t.Errorf("retention=%+v: valueCount=%d, expected 2", retention, valueCount)
			}
		})
	}
}

func TestPassWritesNoHeadOfReadOnlyDatabase(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putValue("a/1", "value")
		d.requireError(admin.SetReadOnly(t.Context(), d.db, true), nil)
		time.Sleep(3 * time.Hour)
		db, connection := d.openTimedInstance()
		d.requireError(db.DeclareRetention("a/", ledger.Retention{MaxAge: time.Hour}), nil)
		d.requireError(db.ApplyRetention(t.Context()), ledger.ErrReadOnly)
		if requests := connection.GetRequests(func(request scenario.Request) bool {
			return request.Method == scenario.MethodPut && strings.Contains(request.Name, "/heads/")
		}); len(requests) > 0 {
			t.Errorf("putCount=%d, expected 0", len(requests))
		}
	})
}

func TestMaxAgeKeepsDeletionOfAbsentKeyForItsAge(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		retention := ledger.Retention{MaxAge: 16 * time.Hour}
		commit := d.commitWrites(func(tx *ledger.Tx) { tx.DeleteValue("a/1") })
		for _, isExpected := range []bool{true, false} {
			time.Sleep(10 * time.Hour)
			d.applyRetention("a/", retention)
			isFound := false
			for version, err := range d.OpenInstance().ScanHistory(t.Context(), "a/1", ledger.HistoryQuery{}) {
				d.requireError(err, nil)
				isFound = isFound || version.TransactionID == commit.TransactionID
			}
			if isFound != isExpected {
				t.Errorf("age=%v: isFound=%v, expected %v", time.Since(commit.Timestamp.GetTime()), isFound, isExpected)
			}
		}
	})
}

// The small leaves end many compaction steps between a value and its deletion.
func TestMaxAgeRemovesRecentDeletionWithItsValue(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		const keyCount = 2000
		getKey := func(index int) string { return fmt.Sprintf("a/secret%d@test", index) }
		d.commitWrites(func(tx *ledger.Tx) {
			for index := range keyCount {
				tx.PutValue(getKey(index), make([]byte, index%300))
			}
		})
		time.Sleep(14 * time.Hour)
		d.commitWrites(func(tx *ledger.Tx) {
			for index := range keyCount {
				tx.DeleteValue(getKey(index))
			}
		})
		time.Sleep(3 * time.Hour)
		db := d.openInstance()
		d.requireError(errors.Join(db.DeclareRetention("a/", ledger.Retention{MaxAge: 16 * time.Hour}), db.ApplyRetention(t.Context())), nil)
		for index := range keyCount {
			for version, err := range db.ScanHistory(t.Context(), getKey(index), ledger.HistoryQuery{}) {
				if d.requireError(err, nil); version.TransactionID != (ledger.TransactionID{}) {
					t.Fatalf("version=%+v, expected only a gap", version)
				}
			}
		}
	}, withSmallNodes)
}
