package removal_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/table"
)

// dropKind is a drop, with the calls that create its table or index again and that detect their loss.
type dropKind struct {
	dropTarget   func(context.Context, *ledger.DB) error
	createTarget func(*database)
	loadTarget   func(*database) error
	// droppedErr is the result of loadTarget after the drop.
	droppedErr error
}

var dropKinds = map[string]dropKind{
	"table": {
		members.DropTable,
		func(d *database) { d.putMember(stalledMember, member{Email: "later"}) },
		func(d *database) error {
			_, err := members.LoadRecord(d.t.Context(), d.db, stalledMember)
			return err
		},
		ledger.ErrNotFound,
	},
	"index": {
		func(ctx context.Context, db *ledger.DB) error { return members.DropIndex(ctx, db, "email") },
		func(d *database) {
			d.requireError(membersByEmail.BuildIndex(d.t.Context(), d.db, table.BuildOptions{RebuildDropped: true}), nil)
		},
		func(d *database) error {
			_, err := membersByEmail.LoadRecord(d.t.Context(), d.db, "earlier")
			return err
		},
		table.ErrIndexNotReady,
	},
}

func TestStalledDropKeepsWhatFollowedItsRepetition(t *testing.T) {
	for name, kind := range dropKinds {
		for _, offset := range []time.Duration{0, time.Minute} {
			t.Run(name+"/"+offset.String(), func(t *testing.T) {
				runInDatabase(t, func(t *testing.T, d *database) {
					d.putMember(stalledMember, member{Email: "earlier"})
					resume := d.startWithClockAhead(offset, func(db *ledger.DB) error { return kind.dropTarget(t.Context(), db) })
					d.requireError(kind.dropTarget(t.Context(), d.db), nil)
					kind.createTarget(d)
					dropErr := resume()
					d.requireError(kind.loadTarget(d), nil)
					d.requireError(dropErr, ledger.ErrConcurrentWrite)
				})
			})
		}
		t.Run(name+"/repetition without a change", func(t *testing.T) {
			runInDatabase(t, func(t *testing.T, d *database) {
				d.putMember(stalledMember, member{Email: "earlier"})
				d.requireError(kind.dropTarget(t.Context(), d.db), nil)
				stalledContext := removal.WithStartTime(t.Context(), time.Now())
				d.requireError(kind.dropTarget(t.Context(), d.db), nil)
				kind.createTarget(d)
				dropErr := kind.dropTarget(stalledContext, d.db)
				d.requireError(kind.loadTarget(d), nil)
				d.requireError(dropErr, ledger.ErrConcurrentWrite)
			})
		})
		t.Run(name+"/stall after the first read", func(t *testing.T) {
			runInDatabase(t, func(t *testing.T, d *database) {
				d.putMember(stalledMember, member{Email: "earlier"})
				stalled, connection := d.openScriptedInstance()
				result := make(chan error, 1)
				go func() { result <- kind.dropTarget(t.Context(), stalled) }()
				time.Sleep(400 * time.Millisecond)
				rule := connection.SuspendRequests(scenario.MatchAll)
				d.requireError(kind.dropTarget(t.Context(), d.db), nil)
				kind.createTarget(d)
				rule.ReleaseRequests()
				d.requireError(<-result, nil)
				d.requireError(kind.loadTarget(d), nil)
			})
		})
	}
}

// The table or index has been dropped and created before the call, and the catalog changes during the stall.
func TestStalledDropWithoutRepetitionSucceeds(t *testing.T) {
	for name, kind := range dropKinds {
		t.Run(name, func(t *testing.T) {
			runInDatabase(t, func(t *testing.T, d *database) {
				d.putMember(stalledMember, member{Email: "earlier"})
				d.requireError(kind.dropTarget(t.Context(), d.db), nil)
				kind.createTarget(d)
				time.Sleep(5 * time.Second)
				resume := d.startWithClockAhead(0, func(db *ledger.DB) error { return kind.dropTarget(t.Context(), db) })
				d.requireError(members.DropIndex(t.Context(), d.db, "team"), nil)
				d.requireError(resume(), nil)
				d.requireError(kind.loadTarget(d), kind.droppedErr)
			})
		})
	}
}

// The repetition has an earlier start time and finds the table dropped, so it returns without a wait, as an earlier release does.
func TestStalledDropKeepsTableAfterUndelayedRepetition(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		bug, kind := knownbug.ExpectFailure(t, "ambiguous-removal-start"), dropKinds["table"]
		d.db = d.OpenInstance().DB // It has no latency.
		d.putMember(stalledMember, member{Email: "earlier"})
		d.requireError(kind.dropTarget(t.Context(), d.db), nil)
		time.Sleep(time.Hour)
		stalledContext := removal.WithStartTime(t.Context(), time.Now())
		d.requireError(kind.dropTarget(removal.WithStartTime(t.Context(), time.Now().Add(-time.Second)), d.db), nil)
		kind.createTarget(d)
		dropErr := kind.dropTarget(stalledContext, d.OpenInstance().DB)
		if err := kind.loadTarget(d); errors.Is(err, kind.droppedErr) {
			bug.Errorf("err=%v dropErr=%v, expected the later record", err, dropErr)
		} else {
			d.requireError(err, nil)
		}
	})
}

func TestSlowDropFollowsCreationWithClockAhead(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		bug := knownbug.ExpectFailure(t, "slow-store-clock-refuses-removal")
		d.db = d.openInstanceWithClockOffset(1900 * time.Millisecond)
		d.putMember(stalledMember, member{Email: "earlier"})
		if err := d.startWithClockAhead(0, func(db *ledger.DB) error { return members.DropTable(t.Context(), db) })(); errors.Is(err, ledger.ErrConcurrentWrite) {
			bug.Errorf("err=%v, expected the drop of a table that precedes the call", err)
		} else {
			d.requireError(err, nil)
		}
	})
}
