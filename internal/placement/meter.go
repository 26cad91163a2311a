package placement

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// loadWindow is the time constant of the moving average of a unit's load.
	loadWindow = 4 * time.Second
	// readCost is the CPU time of a served read, divided by that of a write.
	readCost = 0.2
	// minLoad is the load below which a unit is forgotten.
	minLoad = 0.1
)

// UnitLoad is the work that one member does for one unit.
type UnitLoad struct {
	// Head is the unit of the head that Unit serves. The two are equal unless Unit is a replica.
	Unit, Head uint64
	// Load is in writes per second. A read counts as a fraction of a write.
	Load float64
}

func compareUnitLoads(first, second UnitLoad) int { return cmp.Compare(first.Unit, second.Unit) }

// Meter measures the load of the units that a member serves. It is safe for concurrent use.
type Meter struct {
	mutex sync.Mutex
	units map[uint64]*meteredUnit
}

type meteredUnit struct {
	UnitLoad
	// cost is the sum since the last call of UpdateLoads.
	cost float64
}

// RecordWrite counts a write to the head whose unit is head.
func (m *Meter) RecordWrite(head uint64) { m.addCost(head, head, 1) }

// RecordRead counts a read that unit has served for head.
func (m *Meter) RecordRead(unit, head uint64) { m.addCost(unit, head, readCost) }

func (m *Meter) addCost(unit, head uint64, cost float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	metered := m.units[unit]
	if metered == nil {
		if m.units == nil {
			m.units = map[uint64]*meteredUnit{}
		}
		metered = &meteredUnit{UnitLoad: UnitLoad{Unit: unit, Head: head}}
		m.units[unit] = metered
	}
	metered.cost += cost
}

// UpdateLoads returns the loads in order of unit. elapsed is the time since the previous call.
func (m *Meter) UpdateLoads(elapsed time.Duration) (loads []UnitLoad) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	seconds := max(elapsed, time.Millisecond).Seconds()
	weight := -math.Expm1(-seconds / loadWindow.Seconds())
	for unit, metered := range m.units {
		metered.Load += weight * (metered.cost/seconds - metered.Load)
		if metered.cost == 0 && metered.Load < minLoad {
			delete(m.units, unit)
		} else {
			metered.cost, loads = 0, append(loads, metered.UnitLoad)
		}
	}
	slices.SortFunc(loads, compareUnitLoads)
	return loads
}
