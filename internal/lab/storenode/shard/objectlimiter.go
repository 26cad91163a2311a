package shard

import "time"

// ObjectLimiter applies the per-object limits of a whole cluster in one process, as
// if each hot object were spread over the most nodes. It is safe for concurrent use.
type ObjectLimiter struct{ demand demandTracker }

// NewObjectLimiter returns the limiter of nodes that have DefaultObjectBandwidth.
func NewObjectLimiter() *ObjectLimiter {
	return &ObjectLimiter{demandTracker{bandwidth: maxSpread * DefaultObjectBandwidth}}
}

// AdmitGet reports whether a GET of the object name is within its limits.
func (l *ObjectLimiter) AdmitGet(name string) bool {
	_, isAdmitted := l.demand.admitGet(name, 1, time.Now())
	return isAdmitted
}

// RecordResponse records the body size of an admitted GET.
func (l *ObjectLimiter) RecordResponse(name string, size int) {
	l.demand.recordResponse(name, size, time.Now())
}
