package table

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
)

const (
	// renewalsPerLease is the count of renewals in one duration, so that one of them may fail or be slow.
	renewalsPerLease = 3
	// leaseRetryDelay follows a retryable error of an acquisition or a renewal.
	leaseRetryDelay = 200 * time.Millisecond
)

// RunWithLease waits until it has acquired the lease of key, calls run once, and releases the lease. Meanwhile it renews the lease.
// It retries after retryable errors and unknown outcomes, and has no default timeout.
//
// The context of run is canceled once the lease is lost, or has had no renewal for duration. An error of run then
// also matches ErrLeaseLost. A paused process notices that too late, so the transactions of run must call CheckLease.
func (l *LeaseTable[K]) RunWithLease(ctx context.Context, db *ledger.DB, key K, holder string, duration time.Duration, run func(context.Context, Lease[K]) error) error {
	a := &leaseAcquisition[K]{table: l, db: db, lease: Lease[K]{Key: key, Holder: holder, Duration: duration}}
	defer func() {
		releaseContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), min(duration, maxReleaseTime))
		defer cancel()
		_ = a.releaseLease(releaseContext) // Otherwise the lease expires.
	}()
	if err := a.waitUntilAcquired(ctx); err != nil {
		return err
	}
	runContext, cancelRun := context.WithCancelCause(ctx)
	// The renewals outlast ctx, because run may need the lease while it finishes.
	renewalContext, stopRenewals := context.WithCancel(context.WithoutCancel(ctx))
	var renewals sync.WaitGroup
	renewals.Go(func() { cancelRun(a.renewUntilLost(renewalContext)) })
	defer func() {
		stopRenewals()
		renewals.Wait()
	}()
	err := run(runContext, a.lease)
	if cause := context.Cause(runContext); err != nil && errors.Is(cause, ErrLeaseLost) && !errors.Is(err, ErrLeaseLost) {
		return fmt.Errorf("%w: %w", cause, err)
	}
	return err
}

// maxReleaseTime bounds the delay of a shutdown while the store is unavailable.
const maxReleaseTime = 5 * time.Second

func isTemporaryError(err error) bool {
	return errors.Is(err, ledger.ErrRetryable) || errors.Is(err, ledger.ErrUnknownOutcome)
}

// releaseLease releases the lease that the last attempt has acquired, if any. It makes an unknown outcome of that attempt final.
func (a *leaseAcquisition[K]) releaseLease(ctx context.Context) error {
	if a.unknownToken != "" {
		commit, _, err := a.db.ResolveToken(ctx, a.unknownToken)
		if unknown, isUnknown := errors.AsType[*ledger.UnknownOutcomeError](err); isUnknown {
			if errors.Is(unknown.Err, context.DeadlineExceeded) {
				return fmt.Errorf("%w: %w", ledger.ErrRetryable, unknown.Err)
			}
			return unknown.Err
		}
		a.unknownToken, a.lease.Token = "", commit.Timestamp // If the token cannot be resolved, the lease expires.
	}
	if a.lease.Token == 0 {
		return nil
	}
	_, err := a.db.RunTransaction(ctx, func(tx *ledger.Tx) error { return a.table.ReleaseLease(tx, a.lease) })
	if err != nil && !errors.Is(err, ErrLeaseLost) {
		return err
	}
	a.lease.Token = 0
	return nil
}

func (a *leaseAcquisition[K]) waitUntilAcquired(ctx context.Context) error {
	for {
		// The lease of an attempt with an unknown outcome has had no renewals, so the next attempt replaces it.
		err := a.releaseLease(ctx)
		if err == nil {
			err = a.runAttempt(ctx)
			if unknown, isUnknown := errors.AsType[*ledger.UnknownOutcomeError](err); isUnknown {
				a.unknownToken = unknown.Token
			}
		}
		if errors.Is(err, ErrLeaseHeld) {
			if err = a.waitUntilAvailable(ctx); err == nil {
				continue
			}
		}
		if !isTemporaryError(err) || background.SleepFor(ctx, leaseRetryDelay) != nil {
			return err
		}
	}
}

// waitUntilAvailable returns when a.previous has been released or replaced, or would have expired without a renewal.
func (a *leaseAcquisition[K]) waitUntilAvailable(ctx context.Context) error {
	waitContext, cancel := context.WithTimeout(ctx, a.getRemainingTime())
	defer cancel()
	err := a.db.WaitUntil(waitContext, func(tx *ledger.ReadTx) (bool, error) {
		records, err := a.table.records.GetRecords(tx, leaseKey[K]{a.lease.Key, false})
		return err == nil && records[0].Timestamp != a.previous.Token, err
	})
	if waitContext.Err() != nil && ctx.Err() == nil {
		return nil
	}
	return err
}

// hiddenDeadlineContext ends with its parent, and reports no deadline. A call refuses to commit close to a
// deadline, in order to avoid an unknown outcome. That of a renewal is harmless, and its refusal loses the lease.
type hiddenDeadlineContext struct{ context.Context }

func (hiddenDeadlineContext) Deadline() (time.Time, bool) { return time.Time{}, false }

// renewUntilLost returns an ErrLeaseLost, at the latest one duration after the start of the last renewal that succeeded.
func (a *leaseAcquisition[K]) renewUntilLost(ctx context.Context) error {
	duration := a.lease.Duration
	for renewedAt, dueAt := a.startedAt, a.startedAt.Add(duration/renewalsPerLease); ; {
		renewalContext, cancel := context.WithDeadline(ctx, renewedAt.Add(duration))
		err := background.SleepFor(renewalContext, time.Until(dueAt))
		startedAt := time.Now()
		if err == nil {
			_, err = a.table.RenewLease(hiddenDeadlineContext{renewalContext}, a.db, a.lease)
		}
		switch cancel(); {
		case err == nil:
			renewedAt, dueAt = startedAt, startedAt.Add(duration/renewalsPerLease)
		case errors.Is(err, ErrLeaseLost):
			return err
		case isTemporaryError(err) && ctx.Err() == nil && time.Since(renewedAt) < duration:
			dueAt = time.Now().Add(leaseRetryDelay)
		default:
			// The text keeps the unknown outcome of a renewal from being taken for that of a transaction of the caller.
			return fmt.Errorf("%w: %s was not renewed: %s", ErrLeaseLost, a.table.describeLease(a.lease.Key), err.Error())
		}
	}
}
