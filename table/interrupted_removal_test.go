package table_test

import (
	"context"
	"regexp"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// runInterruptedRemovals commits write, stops remove after each count of round trips, and calls check with another instance.
func runInterruptedRemovals(t *testing.T, write func(*ledger.Tx), remove func(context.Context, *ledger.DB) error, check func(*testing.T, deployment, *ledger.DB)) {
	for delay, isFinished := roundTrip/2, false; !isFinished && !t.Failed(); delay += roundTrip {
		runDeployment(t, 1, func(t *testing.T, d deployment) {
			requireResult(commitWrites(t, d.openDatabase(), write))(t)
			instance := d.openInstance(fixedLatency)
			ctx, cancel := context.WithTimeout(t.Context(), delay+roundTrip)
			defer cancel()
			timer := time.AfterFunc(delay, instance.DisconnectStore)
			if err := remove(ctx, instance.DB); timer.Stop() {
				requireSuccess(t, err)
				isFinished = true
			}
			check(t, d, d.openDatabase())
		})
	}
}

func (d deployment) requireNoSecret() {
	d.t.Helper()
	if report := requireResult(remnants.SearchStore(d.t.Context(), d.database.GetStore(), regexp.MustCompile("secret")))(d.t); len(report.ObjectNames) > 0 {
		d.t.Fatalf("objects=%v, expected none with the erased value", report.ObjectNames)
	}
}

func TestInterruptedErasureOfLastStreamIsRepeatedWithoutDeclaration(t *testing.T) {
	for name, options := range map[string][]table.Option{"logins": nil, "orgs/logins": {table.InGroup(Orgs)}} {
		logins := table.NewLog[string, string]("logins", options...)
		runInterruptedRemovals(t, func(tx *ledger.Tx) { logins.AppendRecord(tx, "ada", "secret") }, func(ctx context.Context, db *ledger.DB) error {
			return logins.EraseStream(ctx, db, "ada", jobtest.WithNewID())
		}, func(t *testing.T, d deployment, db *ledger.DB) {
			requireSuccess(t, requireResult(table.OpenCollection(t.Context(), db, name, ""))(t).EraseStream(t.Context(), db, tuple.Tuple{"ada"}, jobtest.WithNewID()))
			d.requireNoSecret()
			requireError(t, getError(table.OpenCollection(t.Context(), db, name+"2", "")), ledger.ErrNotFound)
		})
	}
}

func TestInterruptedErasureOfLastParentIsRepeatedWithoutDeclaration(t *testing.T) {
	runInterruptedRemovals(t, func(tx *ledger.Tx) { Audit.AppendRecord(tx, "acme", AuditEvent{"secret"}) }, func(ctx context.Context, db *ledger.DB) error {
		return Orgs.EraseParent(ctx, db, "acme", jobtest.WithNewID())
	}, func(t *testing.T, d deployment, db *ledger.DB) {
		requireSuccess(t, requireResult(table.OpenGroup(t.Context(), db, "orgs"))(t).EraseParent(t.Context(), db, tuple.Tuple{"acme"}, jobtest.WithNewID()))
		d.requireNoSecret()
	})
}

func TestErasureAfterInterruptedDropTableLeavesNoEntry(t *testing.T) {
	s := newSchema("name")
	runInterruptedRemovals(t, func(tx *ledger.Tx) { s.agents.PutRecord(tx, firstKey, agent{Name: "secret"}) }, func(ctx context.Context, db *ledger.DB) error {
		return s.agents.DropTable(ctx, db, jobtest.WithNewID())
	}, func(t *testing.T, d deployment, db *ledger.DB) {
		requireSuccess(t, s.agents.EraseRecord(t.Context(), db, firstKey, jobtest.WithNewID()))
		d.requireNoSecret()
	})
}

func TestResumptionCompletesOnlyDropsThatHaveBegun(t *testing.T) {
	s := newSchema("name")
	for _, runDrop := range []func(context.Context, *ledger.DB) error{
		func(ctx context.Context, db *ledger.DB) error {
			return s.agents.DropTable(ctx, db, jobtest.WithNewID())
		}, func(ctx context.Context, db *ledger.DB) error {
			return s.agents.DropIndex(ctx, db, "name", jobtest.WithNewID())
		},
	} {
		runInterruptedRemovals(t, func(tx *ledger.Tx) { s.agents.PutRecord(tx, firstKey, agent{Name: "secret"}) }, runDrop, func(t *testing.T, d deployment, db *ledger.DB) {
			hasBegun := getError(s.byName.LoadRecord(t.Context(), db, "secret")) != nil
			for job, err := range admin.ListJobs(t.Context(), db, admin.ListJobsOptions{}) {
				requireSuccess(t, err)
				requireResult(admin.ResumeJob(t.Context(), db, job.ID))(t)
			}
			if !hasBegun {
				s.requireConsistentIndexes(t, db, 1)
				requireEntryCount(t, db, "tx", 1)
				return
			}
			requireEntryCount(t, db, "tx", 0)
			if _, err := s.agents.LoadRecord(t.Context(), db, firstKey); err != nil {
				d.requireNoSecret()
			}
			requireSuccess(t, s.putAgent(t, db, firstKey, agent{}))
		})
	}
}
