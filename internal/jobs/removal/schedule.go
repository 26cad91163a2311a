package removal

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// schedule is the object that says when the next pass of a policy is due. It only keeps
// the instances from repeating each other's work: any count of passes may run at once.
type schedule struct {
	store *storeio.Client
	name  string
	eTag  objectstore.ETag
	// passStartMicros is the wall time at which the last complete pass of any instance began, or 0 before the first one.
	passStartMicros atomic.Int64
}

// readDueTime returns the zero time if the object is missing or unreadable.
func (s *schedule) readDueTime(ctx context.Context) (time.Time, error) {
	object, err := s.store.GetObject(ctx, s.name, objectstore.NoETag)
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return time.Time{}, err
	}
	s.eTag = object.ETag
	if d, openErr := codec.OpenEnvelope(codec.KindSchedule, object.Body); openErr == nil {
		dueTime := time.UnixMicro(d.GetInt())
		d.GetUint() // The nonce.
		if d.GetRemainingSize() > 0 {
			s.passStartMicros.Store(d.GetInt())
		}
		return dueTime, nil
	}
	return time.Time{}, nil
}

// postponePass reports whether it has made the next pass due after delay. It fails if another instance has done that since the last call.
func (s *schedule) postponePass(ctx context.Context, delay time.Duration) (bool, error) {
	var e codec.Encoder
	e.PutInt(s.store.Settings.GetWallTime().Add(delay).UnixMicro())
	e.PutUint(s.store.Settings.GetRandom())
	e.PutInt(s.passStartMicros.Load())
	object, isOwn, err := s.store.SwapObject(ctx, storeio.Swap{Name: s.name, Body: codec.SealEnvelope(codec.KindSchedule, e.Bytes), ExpectedETag: s.eTag})
	if isOwn {
		s.eTag = object.ETag
	}
	return isOwn, err
}

// schedulePasses runs the passes of policy that no other instance does, until ctx ends.
func (r Remover) schedulePasses(ctx context.Context, retention *Policy) {
	s := &schedule{store: r.partitions.Store, name: r.partitions.Directory.Names.GetScheduleName(head.GetID(retention.getIdentity()))}
	declaredAt := s.store.Settings.GetWallTime().UnixMicro()
	defer r.partitions.Telemetry.ObserveGauge(telemetry.RetentionPassAge, retention.Name, func() float64 {
		return s.store.Settings.GetWallTime().Sub(time.UnixMicro(cmp.Or(s.passStartMicros.Load(), declaredAt))).Seconds()
	})()
	for !r.partitions.Tasks.IsDraining() {
		delay, err := r.runDuePass(ctx, retention, s)
		if err != nil && !r.partitions.Tasks.IsDraining() {
			r.partitions.Telemetry.ReportFailure(ctx, "apply retention", err)
		}
		if background.SleepFor(ctx, delay+s.store.Settings.AddJitter(min(retention.getPassInterval()/4, policy.RetentionLeaseDuration))) != nil {
			return
		}
	}
}

// admitBackgroundPass reports whether a background pass may start. Beside ApplyPolicies, one may per policy.MinRetentionInterval.
// Otherwise each pass of that call would compete with those of all other policies, for the registry and for the heads.
func (d *declarations) admitBackgroundPass() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.applyCallCount.Load() > 0 && time.Since(d.admittedAt) < policy.MinRetentionInterval {
		return false
	}
	d.admittedAt = time.Now()
	return true
}

// runDuePass runs a pass if one is due, and otherwise returns the time until then.
func (r Remover) runDuePass(ctx context.Context, retention *Policy, s *schedule) (time.Duration, error) {
	dueTime, err := s.readDueTime(ctx)
	if err != nil {
		return 0, err
	}
	// A later time is from a wrong clock, or from a policy with a longer age.
	if delay := dueTime.Sub(s.store.Settings.GetWallTime()); delay > 0 && delay <= retention.getPassInterval()+2*policy.RetentionLeaseDuration {
		return min(delay, retention.getPassInterval()), nil
	}
	if !engine.GetExtensionState[declarations](r.engine).admitBackgroundPass() {
		return policy.MinRetentionInterval, nil
	}
	if isOwn, err := s.postponePass(ctx, policy.RetentionLeaseDuration); !isOwn {
		return 0, err
	}
	startedAt, stopRenewal := time.Now(), background.StartPeriodic(ctx, policy.RetentionLeaseDuration/3, func() bool {
		isOwn, _ := s.postponePass(ctx, policy.RetentionLeaseDuration) // Without the lease, another instance may run a pass too.
		return isOwn
	})
	err = r.ApplyPolicy(ctx, retention)
	if stopRenewal(); err == nil {
		s.passStartMicros.Store(s.store.Settings.GetWallTime().Add(-time.Since(startedAt)).UnixMicro())
	}
	if err == nil || errors.Is(err, errSkippedRecord) {
		_, postponeErr := s.postponePass(ctx, retention.getPassInterval()-time.Since(startedAt))
		err = errors.Join(err, postponeErr)
	}
	return 0, err
}
