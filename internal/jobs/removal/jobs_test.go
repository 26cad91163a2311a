package removal_test

import (
	"context"
	"regexp"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/table"
)

type jobCall func(context.Context, *ledger.DB, ...ledger.JobOption) error

// runForEachErasure passes script each call that destroys versions, and a database in which only its scope has a secret.
func runForEachErasure(t *testing.T, script func(*database, jobCall), options ...ledger.Option) {
	putValue := func(d *database) { d.putValue(stalledKey, "secret@test"); d.putValue(stalledKey, "current") }
	putMember := func(d *database) {
		d.putMember(stalledMember, member{Email: "secret@test"})
		d.putMember(stalledMember, member{Email: "current"})
	}
	var positions []table.Position
	appendEvent := func(d *database) {
		d.commitWrites(func(tx *ledger.Tx) { events.AppendRecord(tx, "acme", "secret@test") })
		listed, err := events.LoadRange(d.t.Context(), d.db, table.Query{})
		d.requireError(err, nil)
		positions = []table.Position{listed[0].Position}
	}
	type jobOption = ledger.JobOption
	for kind, test := range map[string]struct {
		storeSecret func(*database)
		call        jobCall
	}{
		"key": {putValue, func(ctx context.Context, db *ledger.DB, id ...jobOption) error {
			return db.EraseKey(ctx, stalledKey, id...)
		}},
		"key history": {putValue, func(ctx context.Context, db *ledger.DB, id ...jobOption) error {
			return db.EraseHistory(ctx, stalledKey, id...)
		}},
		"range": {putValue, func(ctx context.Context, db *ledger.DB, id ...jobOption) error {
			return db.EraseRange(ctx, ledger.KeyRange{Prefix: "user/"}, id...)
		}},
		"idempotency record": {func(d *database) {
			d.commitWrites(func(tx *ledger.Tx) { tx.SetResult([]byte("secret@test")) }, ledger.WithIdempotencyKey("call"))
		}, func(ctx context.Context, db *ledger.DB, id ...jobOption) error {
			return db.EraseIdempotencyRecord(ctx, append(id, ledger.WithIdempotencyKey("call"))...)
		}},
		"record": {putMember, func(ctx context.Context, db *ledger.DB, id ...jobOption) error {
			return members.EraseRecord(ctx, db, stalledMember, id...)
		}},
		"record history": {putMember, func(ctx context.Context, db *ledger.DB, id ...jobOption) error {
			return members.EraseHistory(ctx, db, stalledMember, id...)
		}},
		"parent": {putMember, func(ctx context.Context, db *ledger.DB, id ...jobOption) error {
			return orgs.EraseParent(ctx, db, "acme", id...)
		}},
		"events": {appendEvent, func(ctx context.Context, db *ledger.DB, id ...jobOption) error {
			return events.EraseEvents(ctx, db, positions, id...)
		}},
		"stream": {appendEvent, func(ctx context.Context, db *ledger.DB, id ...jobOption) error {
			return events.EraseStream(ctx, db, "acme", id...)
		}},
		"table": {putMember, members.DropTable},
	} {
		t.Run(kind, func(t *testing.T) {
			runInDatabase(t, func(_ *testing.T, d *database) {
				test.storeSecret(d)
				d.requireSecretCount(1)
				script(d, test.call)
			}, options...)
		})
	}
}

func TestErasureWithoutJobIDIsRefusedWithExample(t *testing.T) {
	runForEachErasure(t, func(d *database, call jobCall) {
		err := call(d.t.Context(), d.db)
		if d.requireError(err, ledger.ErrInvalidArgument); !strings.Contains(err.Error(), `ledger.WithJobID("`) {
			d.t.Errorf("err=%v, expected an example", err)
		}
		d.requireSecretCount(1)
	})
}

func TestOptionsOfJobsAndTransactionsAreNotInterchangeable(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		_, err := d.db.RunTransaction(t.Context(), func(*ledger.Tx) error { return nil }, withStalledJobID, ledger.WithIdempotencyKey("call"))
		d.requireError(err, ledger.ErrInvalidArgument)
		d.requireError(d.db.EraseKey(t.Context(), stalledKey, withStalledJobID, ledger.WithIdempotencyKey("call")), ledger.ErrInvalidArgument)
	})
}

// definitionPattern matches the members of a stored definition or progress that have keys.
var definitionPattern = regexp.MustCompile(`"(keys|ranges|next_key|parameters)":`)

func (d *database) countDefinitions() int {
	stored, err := remnants.SearchStore(d.t.Context(), d.GetStore(), definitionPattern)
	d.requireError(err, nil)
	return len(stored.ObjectNames)
}

func TestOperatorResumesErasureWithoutItsArguments(t *testing.T) {
	runForEachErasure(t, func(d *database, call jobCall) {
		d.pauseAfterStart(func(ctx context.Context, db *ledger.DB) error { return call(ctx, db, withStalledJobID) })
		ctx, listed := d.t.Context(), d.waitForUnfinishedJob()
		if listed.ID != "stalled" || listed.State != admin.JobRunning || listed.Scope == "" || d.countDefinitions() == 0 {
			d.t.Fatalf("job=%+v, expected the running job with its scope", listed)
		}
		_, err := admin.CancelJob(ctx, d.db, listed.ID)
		d.requireError(err, ledger.ErrInvalidArgument)
		resumed, err := admin.ResumeJob(ctx, d.openInstance().DB, listed.ID)
		d.requireError(err, nil)
		d.requireSecretCount(0)
		if definitionCount := d.countDefinitions(); resumed.State != admin.JobCompleted || resumed.Cutoff != listed.Cutoff || definitionCount > 0 {
			d.t.Errorf("job=%+v definitionCount=%d, expected a completed job with the cutoff %d, and no stored scope", resumed, definitionCount, listed.Cutoff)
		}
		d.requireError(d.db.EraseKey(ctx, "other", withStalledJobID), ledger.ErrJobIDReused)
		d.requireError(admin.SetReadOnly(ctx, d.db, true), nil)
		d.requireError(call(ctx, d.db, withStalledJobID), nil)
	}, withSmallNodes)
}

func TestCanceledDeletionDeletesNothingMore(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putWideMembers()
		resume := d.pauseAfterStart(recordRemovals["DeleteParent"])
		_, err := admin.CancelJob(t.Context(), d.db, "DeleteParent")
		d.requireError(err, nil)
		memberCount := d.countMembers(d.db)
		d.requireError(resume(), ledger.ErrJobCanceled)
		d.requireIntact(max(memberCount, 1))
	}, withSmallBatches)
}

func TestConcurrentErasuresOfDisjointRecordsSucceed(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putWideMembers()
		instances, results := []*ledger.DB{d.db, d.openInstance().DB, d.openInstance().DB}, make(chan error, profileCount)
		for id := range profileCount {
			go func() {
				results <- members.EraseRecord(t.Context(), instances[id%len(instances)], memberKey{"acme", id}, jobtest.WithNewID())
			}()
		}
		for range profileCount {
			d.requireError(<-results, nil)
		}
		d.requireIntact(0)
	})
}

func TestOperatorResumesDropOfIndex(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putMember(stalledMember, member{Email: "earlier"})
		d.requireError(members.DropIndex(t.Context(), d.db, "email"), ledger.ErrInvalidArgument)
		d.pauseAfterStart(func(ctx context.Context, db *ledger.DB) error {
			return members.DropIndex(ctx, db, "email", withStalledJobID)
		})
		_, err := admin.ResumeJob(t.Context(), d.db, "stalled")
		d.requireError(err, nil)
		if indexes, err := members.ListIndexes(t.Context(), d.db); len(indexes) != 1 || indexes[0].Name != "team" {
			t.Errorf("indexes=%v err=%v, expected only team", indexes, err)
		}
	})
}
func TestErasureWaitsForFinalization(t *testing.T) {
	runForEachErasure(t, func(d *database, call jobCall) {
		d.requireError(call(d.t.Context(), d.db, withStalledJobID), ledger.ErrUpgradePending)
		d.requireSecretCount(1)
	}, func(settings *config.Config) { settings.CreationFormatVersion = 2 })
}
