// Package atomicmax keeps the maximum of concurrently reported numbers.
package atomicmax

import "sync/atomic"

// Uint64 is a number that only grows. The zero value is 0.
type Uint64 struct{ value atomic.Uint64 }

// GetValue returns the highest argument of RaiseValue so far.
func (m *Uint64) GetValue() uint64 { return m.value.Load() }

// RaiseValue raises the number to at least value.
func (m *Uint64) RaiseValue(value uint64) {
	for current := m.value.Load(); current < value && !m.value.CompareAndSwap(current, value); {
		current = m.value.Load()
	}
}
