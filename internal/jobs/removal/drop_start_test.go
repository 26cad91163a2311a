package removal_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/table"
)

// dropKind is a drop, with the calls that create its table or index again and that detect their loss.
type dropKind struct {
	dropTarget   func(context.Context, *ledger.DB, ...ledger.JobOption) error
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
		func(ctx context.Context, db *ledger.DB, options ...ledger.JobOption) error {
			return members.DropIndex(ctx, db, "email", options...)
		},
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
					resume := d.startWithClockAhead(offset, func(db *ledger.DB) error { return kind.dropTarget(t.Context(), db, withStalledJobID) })
					d.requireError(kind.dropTarget(t.Context(), d.db, withStalledJobID), nil)
					kind.createTarget(d)
					dropErr := resume()
					d.requireError(kind.loadTarget(d), nil)
					d.requireError(dropErr, nil)
				})
			})
		}
		t.Run(name+"/repetition without a change", func(t *testing.T) {
			runInDatabase(t, func(t *testing.T, d *database) {
				d.putMember(stalledMember, member{Email: "earlier"})
				d.requireError(kind.dropTarget(t.Context(), d.db, jobtest.WithNewID()), nil)
				d.requireError(kind.dropTarget(t.Context(), d.db, withStalledJobID), nil)
				kind.createTarget(d)
				dropErr := kind.dropTarget(t.Context(), d.db, withStalledJobID)
				d.requireError(kind.loadTarget(d), nil)
				d.requireError(dropErr, nil)
			})
		})
		t.Run(name+"/stall after the first read", func(t *testing.T) {
			runInDatabase(t, func(t *testing.T, d *database) {
				d.putMember(stalledMember, member{Email: "earlier"})
				stalled, connection := d.openScriptedInstance()
				result := make(chan error, 1)
				go func() { result <- kind.dropTarget(t.Context(), stalled, withStalledJobID) }()
				time.Sleep(400 * time.Millisecond)
				rule := connection.SuspendRequests(scenario.MatchAll)
				d.requireError(kind.dropTarget(t.Context(), d.db, withStalledJobID), nil)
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
				d.requireError(kind.dropTarget(t.Context(), d.db, jobtest.WithNewID()), nil)
				kind.createTarget(d)
				time.Sleep(5 * time.Second)
				resume := d.startWithClockAhead(0, func(db *ledger.DB) error { return kind.dropTarget(t.Context(), db, withStalledJobID) })
				d.requireError(members.DropIndex(t.Context(), d.db, "team", jobtest.WithNewID()), nil)
				d.requireError(resume(), nil)
				d.requireError(kind.loadTarget(d), kind.droppedErr)
			})
		})
	}
}

// The repetition finds the table dropped, and no time passes between it and the stalled call.
func TestStalledDropKeepsTableAfterUndelayedRepetition(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		kind := dropKinds["table"]
		d.db = d.OpenInstance().DB // It has no latency.
		d.putMember(stalledMember, member{Email: "earlier"})
		d.requireError(kind.dropTarget(t.Context(), d.db, jobtest.WithNewID()), nil)
		time.Sleep(time.Hour)
		d.requireError(kind.dropTarget(t.Context(), d.db, withStalledJobID), nil)
		kind.createTarget(d)
		dropErr := kind.dropTarget(t.Context(), d.OpenInstance().DB, withStalledJobID)
		d.requireError(errors.Join(kind.loadTarget(d), dropErr), nil)
	})
}

func TestSlowDropFollowsCreationWithClockAhead(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.db = d.openInstanceWithClockOffset(1900 * time.Millisecond)
		d.putMember(stalledMember, member{Email: "earlier"})
		d.requireError(d.startWithClockAhead(0, func(db *ledger.DB) error { return members.DropTable(t.Context(), db, jobtest.WithNewID()) })(), nil)
		d.requireError(dropKinds["table"].loadTarget(d), ledger.ErrNotFound)
	})
}
