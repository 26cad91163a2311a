package table

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/recordvalue"
)

// Errors of leases, to be tested with errors.Is.
var (
	// ErrLeaseHeld means that the key has a lease that has not expired.
	ErrLeaseHeld = failure.ErrLeaseHeld
	// ErrLeaseLost means that a lease has been released, or has passed to another holder. That is final.
	ErrLeaseLost = failure.ErrLeaseLost
)

// MinLeaseDuration is the shortest duration of a lease. A renewal takes several requests to the store.
const MinLeaseDuration = time.Second

// Lease is one acquisition of a key. Key and Token identify it, on any instance.
type Lease[K any] struct {
	Key K
	// Token is the fencing token: the timestamp of the acquisition. Each later lease of Key has a higher one, whatever the clocks say.
	Token ledger.Timestamp
	// Holder describes the holder to other processes. It has no effect on ownership.
	Holder string
	// Duration is the time for which each renewal extends the lease. No other holder acquires Key before ExpiresAt.
	Duration  time.Duration
	ExpiresAt time.Time
}

// LeaseTable is a declaration of exclusive leases with keys of type K. It is safe for concurrent use.
//
// Clocks decide only when a lease may pass to another holder. A holder that is paused beyond that time still believes that it
// has the lease, so each of its transactions must call CheckLease, and other systems must refuse a Token below the highest that they have seen.
type LeaseTable[K any] struct {
	records *Table[leaseKey[K], leaseRecord]
}

// A lease is two records of an ordinary table. Only an acquisition writes the first, so the timestamp of its version is the token.
// Renewals write only the second, so they do not conflict with the transactions that check the lease.
type leaseKey[K any] struct {
	Key       K
	IsRenewal bool
}

type leaseRecord = recordvalue.Lease

// NewLeaseTable declares a table of leases. It shares its name space with other tables. K is any type that package tuple supports.
func NewLeaseTable[K any](name string, options ...Option) *LeaseTable[K] {
	records := NewTable[leaseKey[K], leaseRecord](name, options...)
	records.declaration.HasLeases = true
	return &LeaseTable[K]{records}
}

// GetName returns the name of the table, as RestoreOptions.Exclude takes it.
func (l *LeaseTable[K]) GetName() string { return l.records.GetName() }

// leaseState is a stored lease. Its Token is 0 if the key has none.
type leaseState[K any] struct {
	Lease[K]
	renewalTimestamp ledger.Timestamp
	maxExpiresAt     time.Time
}

func (l *LeaseTable[K]) readState(reader ledger.Reader, key K) (leaseState[K], error) {
	records, err := l.records.GetRecords(reader, leaseKey[K]{key, false}, leaseKey[K]{key, true})
	if err != nil {
		return leaseState[K]{}, err
	}
	acquisition, renewal := records[0], records[1]
	lease := Lease[K]{key, acquisition.Timestamp, acquisition.Value.Holder, acquisition.Value.Duration, cmp.Or(renewal.Value.MinExpiresAt, renewal.Value.ExpiresAt)}
	return leaseState[K]{lease, renewal.Timestamp, renewal.Value.ExpiresAt}, nil
}

// GetLease returns the lease of key, or ledger.ErrNotFound. An expired lease stays until it is released or replaced.
func (l *LeaseTable[K]) GetLease(reader ledger.Reader, key K) (Lease[K], error) {
	state, err := l.readState(reader, key)
	if err == nil && state.Token == 0 {
		return Lease[K]{}, fmt.Errorf("%w: %s", ledger.ErrNotFound, l.describeLease(key))
	}
	return state.Lease, err
}

func (l *LeaseTable[K]) describeLease(key K) string {
	return fmt.Sprintf("lease %v of table %q", key, l.records.GetName())
}

// AcquireLease takes the lease of key for duration, in a transaction of its own. It returns ErrLeaseHeld if key has a lease that
// has not expired, even one with the same holder. After ledger.ErrUnknownOutcome, key may be unavailable for duration.
func (l *LeaseTable[K]) AcquireLease(ctx context.Context, db *ledger.DB, key K, holder string, duration time.Duration) (Lease[K], error) {
	acquisition := &leaseAcquisition[K]{table: l, db: db, lease: Lease[K]{Key: key, Holder: holder, Duration: duration}}
	if err := acquisition.runAttempt(ctx); err != nil {
		return Lease[K]{}, err
	}
	return acquisition.lease, nil
}

// leaseAcquisition is the state of one or several attempts to acquire lease.
type leaseAcquisition[K any] struct {
	table *LeaseTable[K]
	db    *ledger.DB
	lease Lease[K]
	// startedAt precedes the commit of lease.
	startedAt time.Time
	// previous is the last lease that an attempt has read. It was first read, with that renewal, at observedAt.
	previous   leaseState[K]
	observedAt time.Time
	// unknownToken is that of an attempt of RunWithLease whose outcome is unknown, or "".
	unknownToken string
}

// getRemainingTime returns the time until a.previous has expired by the clocks of both the instance and the store, or has had no
// renewal for its duration by the monotonic clock. One wrong wall clock therefore neither shortens a lease nor delays a waiting instance.
func (a *leaseAcquisition[K]) getRemainingTime() time.Duration {
	now, _ := engine.UnwrapHandle(a.db).GetResolver().Store.GetConfirmedTime()
	return min(a.previous.maxExpiresAt.Sub(now), a.previous.Duration-time.Since(a.observedAt))
}

func (a *leaseAcquisition[K]) runAttempt(ctx context.Context) error {
	if err := checkLeaseDuration(a.lease.Duration); err != nil {
		return err
	}
	commit, err := a.db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		current, err := a.table.readState(tx, a.lease.Key)
		if err != nil {
			return err
		}
		if current.Token != a.previous.Token || current.renewalTimestamp != a.previous.renewalTimestamp {
			a.previous, a.observedAt = current, time.Now()
		}
		if current.Token != 0 && a.getRemainingTime() > 0 {
			return fmt.Errorf("%w: %q has %s until %s", ErrLeaseHeld, current.Holder, a.table.describeLease(current.Key), current.maxExpiresAt.Format(time.RFC3339))
		}
		a.startedAt = time.Now()
		a.table.records.ReplaceRecord(tx, leaseKey[K]{a.lease.Key, false}, leaseRecord{Holder: a.lease.Holder, Duration: a.lease.Duration})
		a.lease.ExpiresAt = a.table.writeRenewal(tx, a.db, a.lease)
		return nil
	})
	a.lease.Token = commit.Timestamp
	return err
}

func checkLeaseDuration(duration time.Duration) error {
	if duration < MinLeaseDuration {
		return fmt.Errorf("%w: the duration of the lease is %v, expected at least %v", ledger.ErrInvalidArgument, duration, MinLeaseDuration)
	}
	return nil
}

func (l *LeaseTable[K]) writeRenewal(tx *ledger.Tx, db *ledger.DB, lease Lease[K]) (expiresAt time.Time) {
	settings := engine.UnwrapHandle(db).GetResolver().Settings
	nowMicros := min(settings.GetWallTime().UnixMicro(), int64(settings.GetWallMicros()))
	expiresAt = time.UnixMicro(nowMicros).Add(lease.Duration).UTC()
	l.records.ReplaceRecord(tx, leaseKey[K]{lease.Key, true}, leaseRecord{ExpiresAt: ComputeExpiryTime(db, lease.Duration), MinExpiresAt: expiresAt})
	return expiresAt
}

// RenewLease extends lease by the duration of its acquisition, from now, in a transaction of its own. It returns the
// lease with its new ExpiresAt, or ErrLeaseLost. An expired lease can be renewed until another holder acquires its key.
func (l *LeaseTable[K]) RenewLease(ctx context.Context, db *ledger.DB, lease Lease[K]) (Lease[K], error) {
	renewed := lease
	_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		acquisition, err := l.requireAcquisition(tx, lease)
		if err == nil { // This read keeps a renewal that commits late from replacing a newer one.
			_, err = l.records.GetRecords(tx, leaseKey[K]{lease.Key, true})
		}
		if err == nil {
			renewed.Holder, renewed.Duration = acquisition.Holder, acquisition.Duration
			renewed.ExpiresAt = l.writeRenewal(tx, db, renewed)
		}
		return err
	})
	if err != nil {
		return lease, err
	}
	return renewed, nil
}

// CheckLease makes tx commit only if lease is still the lease of its key. It reads no clock. Otherwise it
// returns ErrLeaseLost, and tx fails with that error even if its closure ignores it.
func (l *LeaseTable[K]) CheckLease(tx *ledger.Tx, lease Lease[K]) error {
	_, err := l.requireAcquisition(tx, lease)
	return err
}

func (l *LeaseTable[K]) requireAcquisition(tx *ledger.Tx, lease Lease[K]) (leaseRecord, error) {
	records, err := l.records.GetRecords(tx, leaseKey[K]{lease.Key, false})
	if err == nil && (lease.Token == 0 || records[0].Timestamp != lease.Token) {
		err = fmt.Errorf("%w: %s no longer has token %d", ErrLeaseLost, l.describeLease(lease.Key), lease.Token)
	}
	if err != nil {
		engine.UnwrapHandle(tx).GetTransaction().RecordError(err)
		return leaseRecord{}, err
	}
	return records[0].Value, nil
}

// ReleaseLease is CheckLease that also frees the key when tx commits.
func (l *LeaseTable[K]) ReleaseLease(tx *ledger.Tx, lease Lease[K]) error {
	if err := l.CheckLease(tx, lease); err != nil {
		return err
	}
	l.records.DeleteRecord(tx, leaseKey[K]{lease.Key, false})
	l.records.DeleteRecord(tx, leaseKey[K]{lease.Key, true})
	return nil
}

// DeclareHistoryRetention is ledger.DB.DeclareRetention with historyAge alone. Without it, every renewal stays in the history.
func (l *LeaseTable[K]) DeclareHistoryRetention(db *ledger.DB, historyAge time.Duration) error {
	return l.records.DeclareRetention(db, ledger.Retention{HistoryAge: historyAge})
}
