// Package ledgertest gives an application's tests an in-memory database, with
// several instances and injected faults. It runs the real protocol.
//
// A test that needs no faults opens one instance:
//
//	db := ledgertest.OpenDatabase(t)
//
// A test of error handling selects the fault:
//
//	instance := ledgertest.NewDatabase(t).OpenInstance()
//	instance.FailNextCommit(ledgertest.CommitReplyLost)
//	err := chargeCustomer(ctx, instance.DB) // It gets ledger.ErrUnknownOutcome.
//
// [Database.OpenPeers] opens instances in peer mode.
//
// Everything is closed when the test ends. Inside testing/synctest, latency and
// timeouts take no real time. Run such tests with -cpu 1 under -race: the race detector
// of Go 1.26 can crash when two threads fire timers of one bubble (https://go.dev/issue/78156).
package ledgertest

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/memnet"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// OpenDatabase returns the only instance of a new, empty database.
func OpenDatabase(t testing.TB, options ...ledger.Option) *ledger.DB {
	t.Helper()
	return NewDatabase(t).OpenInstance(options...).DB
}

// Database is an in-memory store that instances share.
type Database struct {
	t             testing.TB
	store         objectstore.Store
	network       *memnet.Network
	instanceCount atomic.Uint64
}

// NewDatabase returns an empty database.
func NewDatabase(t testing.TB) *Database {
	return &Database{t: t, store: memstore.NewStore(), network: memnet.NewNetwork(1, memnet.Conditions{Delay: peerLatency})}
}

// GetStore returns the store without faults, as functions of package admin take it.
func (d *Database) GetStore() objectstore.Store { return d.store }

// Instance stands for one process of the application: it has its own caches and
// its own connection to the store. Its methods are safe for concurrent use.
type Instance struct {
	// DB is the handle for the code under test.
	*ledger.DB

	t          testing.TB
	connection *faultstore.Store
	// clockOffset is the time.Duration that is added to the wall clock.
	clockOffset atomic.Int64

	mutex        sync.Mutex
	profile      faultstore.Profile
	commitFaults []CommitFault
}

// OpenInstance opens another instance, without latency or faults. It logs to the test's output.
func (d *Database) OpenInstance(options ...ledger.Option) *Instance {
	d.t.Helper()
	instance := &Instance{t: d.t, connection: faultstore.NewStore(d.store, faultstore.Profile{}, d.instanceCount.Add(1))}
	d.t.Cleanup(instance.connection.Close)
	defaults := []ledger.Option{ledger.WithLogger(slog.New(slog.NewTextHandler(d.t.Output(), nil))), instance.installHooks}
	var err error
	if instance.DB, err = ledger.OpenDatabase(d.t.Context(), instance.connection, slices.Concat(defaults, options)...); err != nil {
		d.t.Fatalf("ledgertest: %v", err)
	}
	d.t.Cleanup(func() {
		instance.SetProfile(faultstore.Profile{})
		if err := instance.Close(context.Background()); err != nil {
			d.t.Errorf("ledgertest: close instance: %v", err)
		}
	})
	return instance
}

// SetProfile sets the latency and the random faults of later store requests, and
// ends a disconnection. faultstore.GetStandardProfile resembles Amazon S3.
func (i *Instance) SetProfile(profile faultstore.Profile) {
	i.t.Helper()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.profile = profile
	i.applyProfile(profile)
}

func (i *Instance) applyProfile(profile faultstore.Profile) {
	i.t.Helper()
	if err := i.connection.SetProfile(profile); err != nil {
		i.t.Errorf("ledgertest: %v", err)
	}
}

// DisconnectStore drops every later store request. As in a real outage, calls
// retry until their context ends.
func (i *Instance) DisconnectStore() {
	i.applyProfile(faultstore.Profile{LostRequestRate: 1, ReplyTimeout: 50 * time.Millisecond})
}

// ReconnectStore undoes DisconnectStore.
func (i *Instance) ReconnectStore() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.applyProfile(i.profile)
}

// GetRequestCounts returns the instance's store requests so far, background work included.
func (i *Instance) GetRequestCounts() faultstore.Counts { return i.connection.GetCounts() }

// CommitFault is a way in which DB.RunTransaction fails.
type CommitFault int

const (
	// CommitRefused gives ledger.ErrRetryable. The transaction is not applied.
	CommitRefused CommitFault = iota
	// CommitRequestLost gives ledger.ErrUnknownOutcome. The transaction is not applied.
	CommitRequestLost
	// CommitReplyLost gives ledger.ErrUnknownOutcome. The transaction is applied.
	CommitReplyLost
)

// FailNextCommit makes the next transaction that reaches its commit fail at once
// with fault. Several calls apply to successive transactions. A transaction that
// is not applied leaves its intents behind, as a killed process would, so its keys
// can block the next writer for about a second.
func (i *Instance) FailNextCommit(fault CommitFault) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.commitFaults = append(i.commitFaults, fault)
}

func (i *Instance) installHooks(settings *config.Config) {
	settings.GetWallTime = i.getWallTime
	settings.BeforeFlip = func(context.Context) error { return i.takeCommitFault(CommitRefused, CommitRequestLost) }
	settings.AfterFlip = func(context.Context) error { return i.takeCommitFault(CommitReplyLost) }
}

// takeCommitFault removes the next fault and returns its error, if it is one of candidates.
func (i *Instance) takeCommitFault(candidates ...CommitFault) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.commitFaults) == 0 || !slices.Contains(candidates, i.commitFaults[0]) {
		return nil
	}
	fault := i.commitFaults[0]
	i.commitFaults = i.commitFaults[1:]
	if fault == CommitRefused {
		return fmt.Errorf("%w: injected fault", ledger.ErrRetryable)
	}
	return config.ErrNoCommitReply
}
