package sim

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// The scripts lead the simulation's clients into one race each, without random faults. Their checks
// therefore detect the "simulated-" mutations in every run, which no batch of random seeds does.

func newScriptedSimulation(options ...ledger.Option) *simulation {
	return &simulation{seed: 1, isScripted: true, fleet: workload.FleetStoreOnly, logger: slog.New(slog.DiscardHandler), counters: map[string]uint64{}, options: options}
}

func requireNoViolation(t *testing.T, s *simulation) {
	t.Helper()
	for _, violation := range s.violations {
		t.Error(violation)
	}
}

// runDeletionScript checks the state of the tenant after script. No instance runs an expiry before the first call of the tenant.
func runDeletionScript(t *testing.T, script func(c *deletionTenant, db *ledger.DB)) {
	t.Helper()
	s := &deletionRun{simulation: newScriptedSimulation()}
	c := &deletionTenant{deletionClient: deletionClient{run: s, name: "t0", random: workload.NewRandom(s.seed, 0)}, state: accountState{tokens: map[int]expiringToken{}}}
	synctest.Test(t, func(*testing.T) {
		s.runPhases(func() {
			p := s.getProcess(0)
			<-p.opened
			script(c, p.db)
			c.checkState()
			s.endRetention()
		}, s.checkFinalState)
	})
	requireNoViolation(t, s.simulation)
}

// storeToken writes token 0 without declaring the expiry.
func (c *deletionTenant) storeToken(db *ledger.DB, lifetime time.Duration) {
	c.state.tokens[0] = expiringToken{Secret: c.getNextID(), ExpiresAt: time.Now().Add(lifetime).UTC()}
	_, err := db.RunTransaction(context.Background(), func(tx *ledger.Tx) error {
		accountTokens.PutRecord(tx, tenantKey{c.name, 0}, c.state.tokens[0])
		return nil
	})
	c.run.reportError("write of the token", err)
}

func TestScriptedRenewalDuringExpiryPass(t *testing.T) {
	runDeletionScript(t, func(c *deletionTenant, db *ledger.DB) {
		c.storeToken(db, -time.Minute)
		resume := runUntilFlip(1, func(withStall func(context.Context) context.Context) {
			c.run.reportError("expiry", table.ApplyExpiry(withStall(context.Background()), db, tokensByExpiry))
		})
		if resume == nil {
			c.reportViolation("the pass has reached no commit point")
			return
		}
		c.storeToken(c.run.getProcess(1).db, time.Hour)
		resume()
	})
}

func TestScriptedExpiryWithStoreClockAhead(t *testing.T) {
	runDeletionScript(t, func(c *deletionTenant, db *ledger.DB) {
		c.run.mutex.Lock()
		c.run.storeClockOffset, c.run.storeClockFaultEnd = time.Hour, time.Now().Add(5*time.Minute)
		c.run.mutex.Unlock()
		c.storeToken(db, 20*time.Minute)
		c.run.reportError("expiry", table.DeclareExpiry(db, tokensByExpiry))
		time.Sleep(3 * time.Minute)
	})
}

func TestScriptedDeletionOfIndexedRange(t *testing.T) {
	runDeletionScript(t, func(c *deletionTenant, db *ledger.DB) {
		c.storeToken(db, time.Hour)
		c.commitWrites("delete_indexed_range", accountState{tokens: map[int]expiringToken{}}, func(tx *ledger.Tx) {
			accountTokens.DeleteRange(tx, table.Query{Prefix: tuple.Tuple{c.name}})
		})
	})
}

func TestScriptedWriteWithSupersededLease(t *testing.T) {
	runDeletionScript(t, func(c *deletionTenant, db *ledger.DB) {
		acquireLease := func(holder string) table.Lease[string] {
			startedAt := time.Now()
			lease, err := accountLeases.AcquireLease(context.Background(), db, leaseTenant, holder, simulatedLeaseDuration)
			c.run.reportError("acquisition", err)
			c.recordAcquisition(lease, startedAt)
			return lease
		}
		superseded := acquireLease("first")
		time.Sleep(10 * simulatedLeaseDuration)
		acquireLease("second")
		if err := c.writeWithLease(context.Background(), db, superseded); !errors.Is(err, table.ErrLeaseLost) {
			c.run.reportError("fenced write", err) // If it has committed, checkFencing must report that.
		}
	})
}

func TestScriptedResumptionOfStalledParentOperations(t *testing.T) {
	s := newScriptedSimulation()
	runTenants(t, s, func(clients []*tenantClient) {
		c := clients[0]
		for _, operation := range []func(){c.deleteParent, c.restoreParent, c.importParent, c.deleteParent, c.restoreParent, c.importParent} {
			c.runStep(c.writeMembers)
			c.runStep(operation)
			c.writeAndResumeCall()
			c.checkState()
		}
	})
	requireNoViolation(t, s)
}

func TestScriptedWriteOfAppendedKey(t *testing.T) {
	deferResolves := func(c *config.Config) { c.MaxResolveDelay = 5 * time.Second }
	s := &outcomeRun{simulation: newScriptedSimulation(favorLateCopies, deferResolves)}
	synctest.Test(t, func(*testing.T) {
		s.runPhases(func() {
			s.ExecuteRequest(0, &checker.Request{Kind: checker.KindSplit, SplitKey: keyrange.UserNamespace + outcomeSeparator, Timeout: layoutTimeout})
			for index := range uint64(20) {
				s.appendAndAdd(workload.NewRandom(s.seed, index))
			}
		}, s.checkFinalState)
	})
	requireNoViolation(t, s.simulation)
}
