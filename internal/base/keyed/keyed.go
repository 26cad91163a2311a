// Package keyed has state per key, under one lock per key.
package keyed

import (
	"maps"
	"slices"
	"strings"
	"sync"
)

// Map creates the zero State of a key on demand, and removes it when it is idle. The zero Map is empty.
type Map[State any] struct {
	// mutex guards only entries. Nobody acquires the lock of an entry while holding it.
	mutex   sync.Mutex
	entries map[string]*entry[State]
}

type entry[State any] struct {
	mutex     sync.Mutex
	isRemoved bool
	state     State
}

// UpdateState calls update under the lock of key. The state is removed unless update reports that it is in use.
func (m *Map[State]) UpdateState(key string, update func(*State) (isInUse bool)) {
	e := m.lockEntry(key)
	defer e.mutex.Unlock()
	if e.isRemoved = !update(&e.state); e.isRemoved {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.entries, key)
	}
}

func (m *Map[State]) lockEntry(key string) *entry[State] {
	for {
		m.mutex.Lock()
		e := m.entries[key]
		if e == nil {
			if e = new(entry[State]); m.entries == nil {
				m.entries = map[string]*entry[State]{}
			}
			m.entries[strings.Clone(key)] = e
		}
		m.mutex.Unlock()
		if e.mutex.Lock(); !e.isRemoved {
			return e
		}
		e.mutex.Unlock()
	}
}

// ListKeys returns the keys that are in use, in ascending order.
func (m *Map[State]) ListKeys() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Sorted(maps.Keys(m.entries))
}
