package telemetry

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// maxKeyCount bounds the keys that a StepLog collects.
const maxKeyCount = 32

// Attempts describes the attempts of one call.
type Attempts struct {
	// Count is that of the runs of a transaction's closure.
	Count int
	// ConflictKey is the internal key of the last conflict, or "". It contains application data.
	ConflictKey string
	// RefusedTenant is the key prefix of the tenant whose share of a partition has ended the call, or "". It contains application data.
	RefusedTenant string
	// LostAt is when a conflict last ended an attempt, or zero.
	LostAt time.Time
}

// updateLog accepts a nil l, and so do the methods that call it.
func (l *StepLog) updateLog(update func()) {
	if l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		update()
	}
}

// CountAttempt adds 1 to Attempts.Count.
func (l *StepLog) CountAttempt() { l.updateLog(func() { l.attempts.Count++ }) }

// RecordLostAttempt records that a conflict on key has ended an attempt. If key is "", only a call with an earlier conflict counts the loss.
func (l *StepLog) RecordLostAttempt(key string) {
	l.updateLog(func() {
		if l.attempts.ConflictKey = cmp.Or(key, l.attempts.ConflictKey); l.attempts.ConflictKey != "" {
			l.attempts.LostAt = time.Now()
		}
	})
}

// RecordRefusal sets Attempts.RefusedTenant.
func (l *StepLog) RecordRefusal(tenant string) {
	l.updateLog(func() { l.attempts.RefusedTenant = tenant })
}

// BeginConflict is BeginStep for a wait for the other transactions on key, which is "" if unknown.
func BeginConflict(ctx context.Context, headStart, key string) (context.Context, OpenStep) {
	l := GetStepLog(ctx)
	l.updateLog(func() { l.attempts.ConflictKey = cmp.Or(key, l.attempts.ConflictKey) })
	return BeginStep(ctx, StepConflict, headStart)
}

// GetAttempts returns the attempts so far.
func (l *StepLog) GetAttempts() (attempts Attempts) {
	l.updateLog(func() { attempts = l.attempts })
	return attempts
}

// GetConflictDelay returns the time after since that the call has spent in lost attempts and in waits for other transactions.
func (l *StepLog) GetConflictDelay(since time.Time) (delay time.Duration) {
	if lostAt := l.GetAttempts().LostAt; lostAt.After(since) {
		delay, since = lostAt.Sub(since), lostAt
	}
	for _, step := range l.GetCriticalPathSince(since) {
		if step.Kind == StepConflict {
			delay += step.Duration
		}
	}
	return delay
}

// CollectKeys enables RecordKey.
func (l *StepLog) CollectKeys() {
	if l != nil {
		l.collectsKeys.Store(true)
	}
}

// RecordKey records an internal key that the call reads or writes.
func (l *StepLog) RecordKey(key string) {
	if l == nil || !l.collectsKeys.Load() {
		return
	}
	l.updateLog(func() {
		if len(l.keys) < maxKeyCount && !slices.Contains(l.keys, key) {
			l.keys = append(l.keys, key)
		}
	})
}

// ListKeys returns the first maxKeyCount keys of RecordKey.
func (l *StepLog) ListKeys() (keys []string) {
	l.updateLog(func() { keys = slices.Clone(l.keys) })
	return keys
}
