package sim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

const (
	deletionTenantCount, deletionCallCount, deletionRecordCount = 3, 12, 8
	// maxExpiryDelay is how long after the end of all faults a due token may stay.
	maxExpiryDelay = 3 * time.Minute
)

type expiringToken struct {
	Secret    string
	ExpiresAt time.Time
	Size      int64
}

var (
	accounts       = table.NewGroup[string]("a")
	accountTokens  = table.NewTable[tenantKey, expiringToken]("tokens", table.InGroup(accounts))
	_              = table.DeclareUniqueIndex[string](accountTokens, "secret", table.OnField("Secret"))
	tokensByExpiry = table.DeclareIndex[time.Time](accountTokens, "expiry", table.OnField("ExpiresAt"))
	tokenCounts    = table.DeclareCount[string](accountTokens, "count", table.OnKeyField("Tenant"))
	tokenSizes     = table.DeclareSum[string](accountTokens, "size", "Size", table.OnKeyField("Tenant"))
	allTokenSizes  = table.DeclareSum[struct{}](accountTokens, "all-sizes", "Size")
	// Each transaction adds one item to all of these three, or deletes all their items.
	accountItems  = table.NewTable[tenantKey, int]("items", table.InGroup(accounts))
	accountEvents = table.NewLog[string, int]("events", table.InGroup(accounts))
	accountUsage  = table.NewCounter[string]("usage", table.InGroup(accounts))
)

// deletionRun is a seed in which tenants expire records, delete ranges and hold leases, beside their restores and erasures and beside backups.
type deletionRun struct {
	*simulation
	// finished is closed when the tenants have made their calls.
	finished chan struct{}
	// simulation.mutex guards acquisitions.
	acquisitions []leaseAcquisition
}

// RunDeletionSeed is RunSeed with the workload of deletionRun. In half of the seeds the instances' clocks are right, and the store's may be wrong.
func RunDeletionSeed(t *testing.T, seed uint64, fleet workload.Fleet, trace io.Writer) Result {
	t.Helper()
	r := workload.NewRandom(^seed, streamSetup)
	s := &deletionRun{simulation: &simulation{
		seed: seed, fleet: fleet, trace: trace, logger: slog.New(slog.DiscardHandler), counters: map[string]uint64{}, hasStoreClockFaults: r.DrawBool(0.5),
	}}
	synctest.Test(t, func(*testing.T) { s.runPhases(func() { s.runClients(r) }, s.checkFinalState) })
	return Result{Violations: s.violations, Counters: s.counters}
}

func (s *deletionRun) runClients(r workload.Random) {
	if s.finished = make(chan struct{}); s.hasStoreClockFaults {
		s.injectStoreClockFault(r)
	}
	newClient := func(name string) deletionClient {
		return deletionClient{run: s, name: name, random: workload.NewRandom(r.Uint64(), 0)}
	}
	var tenants []*deletionTenant
	var writers, others sync.WaitGroup
	for index := range deletionTenantCount {
		// Restores and erasures take several commits, so only the first tenant is consistent in every backup.
		tenant := &deletionTenant{deletionClient: newClient(fmt.Sprint("t", index)), isRemovable: index > 0, state: accountState{tokens: map[int]expiringToken{}}}
		tenants = append(tenants, tenant)
		writers.Go(tenant.runCalls)
		others.Go(newClient(fmt.Sprint("holder", index)).holdLeases)
	}
	others.Go(newClient("backup").checkBackups)
	writers.Wait()
	close(s.finished)
	s.stopFaults()
	others.Wait()
	// The instances' clock offsets outlast the faults, and may delay the expiry by as much.
	s.mutex.Lock()
	s.storeClockFaultEnd = time.Now()
	s.mutex.Unlock()
	if s.faults.reportsTime && s.faults.maxClockOffset < maxExpiryDelay/2 {
		for _, tenant := range tenants {
			writers.Go(tenant.requireExpiry)
		}
		writers.Wait()
	}
	s.endRetention()
}

func (s *deletionRun) checkFinalState(reader *process) {
	<-reader.opened
	ctx := context.Background()
	s.reportError("final state", errors.Join(checkAccounts(ctx, reader.db), s.checkFencing(ctx, reader.db)))
	s.collectAndVerify(ctx, reader)
}

// checkAccounts checks what holds in every state of the database.
func checkAccounts(ctx context.Context, db *ledger.DB) error {
	report, err := accountTokens.VerifyIndexes(ctx, db)
	if err != nil || report.FaultCount > 0 {
		return errors.Join(err, fmt.Errorf("verification of indexes: %+v", report))
	}
	if _, err = loadAccount(ctx, db, "t0"); err != nil {
		return err
	}
	return db.RunReadTransaction(ctx, func(tx *ledger.ReadTx) error { return compareSizes(tx, table.Query{}, allTokenSizes, struct{}{}) })
}

// compareSizes returns an error unless the total of value in sum is that of the tokens in query.
func compareSizes[I any](tx *ledger.ReadTx, query table.Query, sum *table.Aggregate[I], value I) error {
	tokens, tokensErr := accountTokens.GetRange(tx, query)
	total, totalErr := sum.GetTotal(tx, value)
	var expected int64
	for _, token := range tokens {
		expected += token.Value.Size
	}
	if err := cmp.Or(tokensErr, totalErr); err != nil || total == expected {
		return err
	}
	return fmt.Errorf("the sum %s of %v is %d, expected %d", sum.GetName(), value, total, expected)
}

// deletionClient makes calls on random instances.
type deletionClient struct {
	run    *deletionRun
	name   string
	random workload.Random
}

func (c deletionClient) countEvent(name string) {
	c.run.mutex.Lock()
	defer c.run.mutex.Unlock()
	c.run.counters["deletion/"+name]++
}

func (c deletionClient) reportViolation(format string, arguments ...any) {
	c.run.reportError(c.name, fmt.Errorf(format, arguments...))
}

// errFaultyCall is the error of a call that a fault has stopped.
var errFaultyCall = errors.New("the call has met a fault")

func (c deletionClient) tryCall(name string, call func(context.Context, *ledger.DB) error) error {
	p := c.run.getProcess(c.random.IntN(c.run.instanceCount))
	<-p.opened
	if p.waitWhilePaused(); p.openErr != nil {
		return fmt.Errorf("%w: %w", errFaultyCall, p.openErr)
	}
	_ = table.DeclareExpiry(p.db, tokensByExpiry) // It fails if the process has the expiry, or its store reports no time.
	c.run.traceEvent("%v begins %s of %s", p, name, c.name)
	err := call(p.lifetime, p.db)
	c.run.traceEvent("%v ends %s of %s: %v", p, name, c.name, err)
	if err == nil {
		c.countEvent(name)
	} else if p.lifetime.Err() != nil || errors.Is(err, ledger.ErrRetryable) || errors.Is(err, ledger.ErrUnknownOutcome) {
		return fmt.Errorf("%w: %w", errFaultyCall, err)
	}
	return err
}

// repeatCall repeats call after faults, as tenantClient.repeatCall does, and reports any other error.
func (c deletionClient) repeatCall(name string, call func(context.Context, *ledger.DB) error) (hasSucceeded bool) {
	err := errFaultyCall
	for tryCount := 0; tryCount < 2*maxFaultyTryCount && errors.Is(err, errFaultyCall); tryCount++ {
		if tryCount == maxFaultyTryCount {
			c.run.stopFaults()
		}
		time.Sleep(c.random.DrawDuration(time.Millisecond, 300*time.Millisecond))
		err = c.tryCall(name, call)
	}
	c.run.reportError(c.name+": "+name, err)
	return err == nil
}

// repeatUntilFinished tries call for as long as the tenants write. Its pauses bound the calls of a seed whose faults last for minutes.
func (c deletionClient) repeatUntilFinished(name string, expectedErrors []error, call func(context.Context, *ledger.DB) error) {
	for !background.IsClosed(c.run.finished) {
		err := c.tryCall(name, call)
		if !slices.ContainsFunc(append(expectedErrors, errFaultyCall), func(expected error) bool { return errors.Is(err, expected) }) {
			c.run.reportError(c.name+": "+name, err)
		}
		_ = background.SleepUnless(context.Background(), c.random.DrawDuration(time.Millisecond, time.Second)+time.Since(c.run.startTime)/16, c.run.finished) // That context never ends.
	}
}

// checkBackups restores each export, or each pass of one backup, into a new store, and checks that.
func (c deletionClient) checkBackups() {
	destination, hasHistory, logger := memstore.NewStore(), c.random.DrawBool(0.5), ledger.WithLogger(c.run.logger)
	checkRestore := func(restore func(context.Context, objectstore.Store) error) error {
		ctx, store := context.Background(), memstore.NewStore()
		err := restore(ctx, store)
		if err == nil {
			var db *ledger.DB
			if db, err = ledger.OpenDatabase(ctx, store, logger); err == nil {
				err = errors.Join(checkAccounts(ctx, db), db.Close(ctx))
			}
		}
		c.run.reportError("restored database", err)
		return nil
	}
	if c.random.DrawBool(0.5) {
		c.repeatUntilFinished("backup", nil, func(ctx context.Context, db *ledger.DB) error {
			if c.random.DrawBool(0.25) { // Each restore reads all passes of its destination.
				destination = memstore.NewStore()
			}
			if _, err := admin.BackUpDatabase(ctx, db, destination, admin.BackupOptions{History: hasHistory}); err != nil {
				return err
			}
			return checkRestore(func(ctx context.Context, store objectstore.Store) error {
				_, err := admin.RestoreDatabase(ctx, store, destination, admin.RestoreOptions{JobID: "restore", DatabaseOptions: []ledger.Option{logger}})
				return err
			})
		})
		return
	}
	c.repeatUntilFinished("export", nil, func(ctx context.Context, db *ledger.DB) error {
		output := &slowOutput{delay: c.random.DrawDuration(300*time.Millisecond, 8*time.Second)}
		if _, err := admin.ExportRecords(ctx, db, output, admin.ExportOptions{History: hasHistory}); err != nil {
			return err
		}
		return checkRestore(func(ctx context.Context, store objectstore.Store) error {
			_, err := admin.ImportRecords(ctx, store, bytes.NewReader(output.content), admin.ImportOptions{JobID: "import", DatabaseOptions: []ledger.Option{logger}})
			return err
		})
	})
}
