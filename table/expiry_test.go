package table_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

type token struct {
	Secret    string
	ExpiresAt time.Time
}

var (
	tokens         = table.NewTable[agentKey, token]("tokens", table.InGroup(Orgs))
	tokensBySecret = table.DeclareUniqueIndex[string](tokens, "secret", table.OnField("Secret"))
	tokensByExpiry = table.DeclareIndex[time.Time](tokens, "expiry", table.OnField("ExpiresAt"))

	withoutLog = ledger.WithLogger(slog.New(slog.DiscardHandler))
)

// maxExpiryDelay is the delay while a leader runs. maxFailoverDelay includes the replacement of a dead one.
const maxExpiryDelay, maxFailoverDelay = 2 * time.Second, 20 * time.Second

func getTokenKey(number int) agentKey { return agentKey{getOrg(number % 2), number} }

func putToken(t testing.TB, db *ledger.DB, number int, expiresAt time.Time) ledger.Commit {
	t.Helper()
	return requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
		tokens.PutRecord(tx, getTokenKey(number), token{fmt.Sprint("secret-", number), expiresAt})
	}))(t)
}

func hasToken(t testing.TB, db *ledger.DB, number int) bool {
	t.Helper()
	_, err := tokens.LoadRecord(t.Context(), db, getTokenKey(number))
	if !errors.Is(err, ledger.ErrNotFound) {
		requireSuccess(t, err)
	}
	return err == nil
}

// requireTimelyExpiry writes a token that expires after 10 s, and checks when it is deleted.
func requireTimelyExpiry(t *testing.T, db *ledger.DB, maxDelay time.Duration) {
	t.Helper()
	expiresAt := time.Now().Add(10 * time.Second)
	putToken(t, db, 0, expiresAt)
	for hasToken(t, db, 0) {
		if time.Sleep(100 * time.Millisecond); time.Since(expiresAt) > maxDelay {
			t.Fatalf("the token exists %v after its time, expected at most %v", time.Since(expiresAt), maxDelay)
		}
	}
	if time.Now().Before(expiresAt) {
		t.Fatalf("the token was deleted %v before its time", time.Until(expiresAt))
	}
}

func TestExpiryIsOrdinaryDeletion(t *testing.T) {
	runWithStoreTime(t, 2, func(t *testing.T, d deployment) {
		db := d.openDatabase()
		requireSuccess(t, table.DeclareExpiry(db, tokensByExpiry))
		putToken(t, db, 1, time.Time{})
		putToken(t, db, 2, time.Unix(0, 0))
		putToken(t, db, 3, time.Now().Add(time.Hour))
		requireTimelyExpiry(t, db, maxExpiryDelay)

		if !hasToken(t, db, 1) || !hasToken(t, db, 2) || !hasToken(t, db, 3) {
			t.Error("a token without a time, or with a later one, was deleted")
		}
		history := requireResult(collectRecords(tokens.ScanHistory(t.Context(), db, getTokenKey(0), ledger.HistoryQuery{})))(t)
		if len(history) != 2 || history[1].Exists || history[1].Removal != "" {
			t.Fatalf("history=%+v, expected a value and an ordinary deletion", history)
		}
		requireResult(tokensBySecret.LoadRecord(t.Context(), db, "secret-0", ledger.AsOf(history[0].Timestamp)))(t)
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) { tokens.InsertRecord(tx, getTokenKey(4), token{Secret: "secret-0"}) }))(t)
	})
}

func TestRestoreBringsBackRecordWhoseTimeWasShortened(t *testing.T) {
	runWithStoreTime(t, 2, func(t *testing.T, d deployment) {
		db := d.openDatabase()
		requireSuccess(t, table.DeclareExpiry(db, tokensByExpiry))
		before := putToken(t, db, 0, time.Now().Add(time.Hour))
		requireTimelyExpiry(t, db, maxExpiryDelay)
		requireResult(Orgs.RestoreParent(t.Context(), db, getOrg(0), before.Timestamp, table.RestoreOptions{JobID: "restore"}))(t)
		if time.Sleep(time.Minute); !hasToken(t, db, 0) {
			t.Error("the restored token is absent")
		}
		if time.Sleep(time.Hour); hasToken(t, db, 0) {
			t.Error("the restored token has not expired")
		}
	})
}

// The restore pauses after its start, while the record that it is going to replace becomes due.
func TestExpiryDoesNotStopRestore(t *testing.T) {
	runWithStoreTime(t, 2, func(t *testing.T, d deployment) {
		db, hasPaused := d.openDatabase(), false
		requireSuccess(t, table.DeclareExpiry(db, tokensByExpiry))
		before := putToken(t, db, 0, time.Now().Add(time.Hour))
		putToken(t, db, 0, time.Now().Add(20*time.Second))
		putToken(t, db, 1, time.Now().Add(20*time.Second))
		restorer := d.openDatabase(withBeforeFlip(func() {
			if _, err := admin.GetJob(t.Context(), db, "restore"); err == nil && !hasPaused {
				hasPaused = true
				time.Sleep(time.Minute)
			}
		}))
		requireResult(Orgs.RestoreParent(t.Context(), restorer, getOrg(0), before.Timestamp, table.RestoreOptions{JobID: "restore"}))(t)
		if !hasPaused || !hasToken(t, db, 0) || hasToken(t, db, 1) {
			t.Errorf("hasPaused=%t tokens=%t %t, expected only the restored token", hasPaused, hasToken(t, db, 0), hasToken(t, db, 1))
		}
	})
}

// The renewal commits after the pass has listed the record, and aborts the pass's first attempt.
func TestExpiryKeepsRecordThatWasRenewedDuringPass(t *testing.T) {
	runWithStoreTime(t, 2, func(t *testing.T, d deployment) {
		var isArmed atomic.Bool
		writer := d.openDatabase()
		sweeper := d.openDatabase(withBeforeFlip(func() {
			if isArmed.Swap(false) {
				putToken(t, writer, 0, time.Now().Add(time.Hour))
			}
		}))
		putToken(t, writer, 0, time.Now())
		putToken(t, writer, 1, time.Now())
		isArmed.Store(true)
		requireSuccess(t, table.ApplyExpiry(t.Context(), sweeper, tokensByExpiry))
		if isArmed.Load() || !hasToken(t, writer, 0) || hasToken(t, writer, 1) {
			t.Errorf("isArmed=%t tokens=%t %t, expected only the renewed token", isArmed.Load(), hasToken(t, writer, 0), hasToken(t, writer, 1))
		}
	})
}

// The instance with the wrong clock is the first leader.
func TestOneWrongClockNeitherAdvancesNorDelaysExpiry(t *testing.T) {
	for _, offsets := range []clockOffsets{{wall: time.Hour}, {store: time.Hour}, {wall: -time.Hour}, {store: -time.Hour}} {
		t.Run(fmt.Sprintf("%+v", offsets), func(t *testing.T) {
			runWithStoreTime(t, 2, func(t *testing.T, d deployment) {
				db := d.openDatabase()
				putToken(t, db, 1, time.Time{})
				requireSuccess(t, table.DeclareExpiry(d.openWithClockOffsets(offsets), tokensByExpiry))
				time.Sleep(3 * time.Second)
				requireSuccess(t, table.DeclareExpiry(db, tokensByExpiry))
				requireTimelyExpiry(t, db, maxExpiryDelay)
			})
		})
	}
}

func openExpiringFleet(t *testing.T, d deployment, instanceCount int) (instances []*ledgertest.Instance) {
	for range instanceCount {
		instances = append(instances, d.openInstance(fixedLatency, withoutLog))
	}
	for _, instance := range instances {
		requireSuccess(t, table.DeclareExpiry(instance.DB, tokensByExpiry))
	}
	return instances
}

func countRequests(instances ...*ledgertest.Instance) (requestCount uint64) {
	for _, instance := range instances {
		counts := instance.GetRequestCounts()
		requestCount += uint64(counts.GetCount + counts.PutCount)
	}
	return requestCount
}

func TestExpiryCostDoesNotGrowWithInstances(t *testing.T) {
	measureRate := func(instanceCount int) (requestsPerSecond float64) {
		runWithStoreTime(t, 2, func(t *testing.T, d deployment) {
			instances := openExpiringFleet(t, d, instanceCount)
			time.Sleep(15 * time.Minute)
			before := countRequests(instances...)
			time.Sleep(15 * time.Minute)
			requestsPerSecond = float64(countRequests(instances...)-before) / (15 * time.Minute).Seconds()
			requireTimelyExpiry(t, instances[0].DB, maxExpiryDelay)
		})
		return requestsPerSecond
	}
	if small, large := measureRate(2), measureRate(200); small > 4 || large > 1.25*small {
		t.Errorf("requests per second: %.2f with 2 instances and %.2f with 200, expected at most 4, and a quarter more", small, large)
	}
}

func TestExpiryContinuesAfterLossOfLeader(t *testing.T) {
	for name, stopInstance := range map[string]func(*ledgertest.Instance){
		"disconnected": (*ledgertest.Instance).DisconnectStore,
		"closed":       func(instance *ledgertest.Instance) { _ = instance.Close(context.Background()) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithStoreTime(t, 2, func(t *testing.T, d deployment) {
				leader := openExpiringFleet(t, d, 1)[0]
				time.Sleep(time.Second)
				followers := openExpiringFleet(t, d, 3)
				time.Sleep(time.Minute)
				stopInstance(leader)
				requireTimelyExpiry(t, followers[0].DB, maxFailoverDelay-10*time.Second)
			})
		})
	}
}

// The older release cannot write the table, because it lacks the index of secrets.
func TestInstanceThatCannotDeleteDoesNotStayLeader(t *testing.T) {
	runWithStoreTime(t, 2, func(t *testing.T, d deployment) {
		db := d.openDatabase()
		putToken(t, db, 1, time.Time{})
		olderIndex := table.DeclareIndex[time.Time](table.NewTable[agentKey, token]("tokens", table.InGroup(Orgs)), "expiry", table.OnField("ExpiresAt"))
		requireSuccess(t, table.DeclareExpiry(d.openDatabase(withoutLog), olderIndex))
		time.Sleep(time.Second)
		requireSuccess(t, table.DeclareExpiry(db, tokensByExpiry))
		requireTimelyExpiry(t, db, maxFailoverDelay)
	})
}

func TestExpirySkipsOnlyRecordThatItCannotEvaluate(t *testing.T) {
	const recordCount, failingKey = 3000, 77
	declareSessions := func(getTime func(int, time.Time) time.Time) (*table.Table[int, time.Time], *table.Index[time.Time, int, time.Time]) {
		sessions := table.NewTable[int, time.Time]("sessions")
		return sessions, table.NewIndex(sessions, "expiry", getTime)
	}
	runWithStoreTime(t, 1, func(t *testing.T, d deployment) {
		db := d.openDatabase()
		sessions, _ := declareSessions(func(_ int, expiresAt time.Time) time.Time { return expiresAt })
		for first := 0; first < recordCount; first += 1000 {
			requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
				for key := first; key < first+1000; key++ {
					sessions.InsertRecord(tx, key, time.Now())
				}
			}))(t)
		}
		_, failingIndex := declareSessions(func(key int, expiresAt time.Time) time.Time {
			if key == failingKey {
				panic("injected fault")
			}
			return expiresAt
		})
		err := table.ApplyExpiry(t.Context(), db, failingIndex)
		requireError(t, err, table.ErrSchemaMismatch)
		if remaining := requireResult(sessions.LoadRange(t.Context(), db, table.Query{}))(t); len(remaining) != 1 || remaining[0].Key != failingKey {
			t.Errorf("remainingCount=%d, expected only record %d", len(remaining), failingKey)
		}
	})
}

func TestDeclareExpiryRefusesUnsafeDeclarations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := table.DeclareExpiry(ledgertest.OpenDatabase(t), tokensByExpiry); !errors.Is(err, ledger.ErrInvalidArgument) || !strings.Contains(err.Error(), "reports its time") {
			t.Errorf("err=%v, expected a refusal of the store", err)
		}
		database := ledgertest.NewDatabase(t)
		database.EnableStoreTime()
		db := database.OpenInstance().DB
		multivalued := table.DeclareIndex[time.Time](table.NewTable[int, []time.Time]("times"), "expiry", table.OnField("[]"))
		requireError(t, table.DeclareExpiry(db, multivalued), ledger.ErrInvalidArgument)
		requireSuccess(t, table.DeclareExpiry(db, tokensByExpiry))
		requireError(t, table.DeclareExpiry(db, tokensByExpiry), ledger.ErrInvalidArgument)
		requireSuccess(t, db.Close(t.Context()))
		requireError(t, table.DeclareExpiry(db, tokensByExpiry), ledger.ErrClosed)
	})
}
