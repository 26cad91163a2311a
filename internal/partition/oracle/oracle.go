// Package oracle implements the timestamp oracle: one object through which a snapshot of many busy heads gets a
// timestamp that separates the commits before one instant from those after it, at any clock offset.
//
// A snapshot begins a round, raises head.NewOracleFence to the round's version in its heads, and takes the ceiling as its timestamp.
// The PUT that sets the floor to that ceiling is the instant. It is the reader's, or that of the next writer that raises the
// ceiling. Every commit does one of these:
//
//   - It declares the fence of a version up to which all rounds have ended, and stays above their floor. That takes no request.
//   - It stays within the floor and the ceiling that it has read during its call. Any writer may raise the ceiling.
//
// In a fenced head, a commit at or below the snapshot has therefore begun before the instant, and one
// above it flips after the instant. Clocks only decide how far the ceiling rises, and when a round is abandoned.
//
// That needs only a version that stays open from the fences until the instant, whichever rounds keep it open. A new round therefore takes the
// lowest open version, so concurrent snapshots need one fence per head. Each performs every step, and sends no PUT for a step that another has stored.
package oracle

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// Oracle is one instance's access to the timestamp oracle. It is safe for concurrent use.
type Oracle struct {
	object storeio.ListObject[state]
	// observedVersion is the highest fence of any head that the instance has decoded.
	observedVersion atomicmax.Uint64
	// All rounds up to endedVersion have ended at or below floor, which is raised first.
	endedVersion, floor atomicmax.Uint64
	ceiling             atomicmax.Uint64
	roundEdits          editQueue
}

// Bounds are the timestamps (Floor, Ceiling]. Neither ever decreases in the store.
type Bounds struct{ Floor, Ceiling uint64 }

// NewOracle returns the Oracle of the database that has names.
func NewOracle(client *storeio.Client, names storeio.Names) *Oracle {
	return &Oracle{object: newStateObject(client, names), roundEdits: editQueue{leaderLock: make(chan struct{}, 1)}}
}

// ObserveVersion records the GetOracleVersion of a head.
func (o *Oracle) ObserveVersion(version uint64) { o.observedVersion.RaiseValue(version) }

// GetEndedVersion returns the fence version that a commit above floor may declare. isCurrent is false if a known head refuses it.
func (o *Oracle) GetEndedVersion() (version, floor uint64, isCurrent bool) {
	version = o.endedVersion.GetValue()
	return version, o.floor.GetValue(), !o.IsFenced(version)
}

// GetCeiling returns the highest ceiling that the instance has read. No snapshot had a higher timestamp then.
func (o *Oracle) GetCeiling() uint64 { return o.ceiling.GetValue() }

// IsFenced reports whether a known head refuses the requests that declare version.
func (o *Oracle) IsFenced(version uint64) bool { return version < o.observedVersion.GetValue() }

// updateState returns the stored result of an idempotent edit. It calls selectEdit before the GET of each attempt.
func (o *Oracle) updateState(ctx context.Context, selectEdit func() func(*state)) (stored state, err error) {
	_, err = o.object.UpdateItemsPerAttempt(ctx, func() func([]state) []state {
		edit := selectEdit()
		observedVersion := o.observedVersion.GetValue() // After selectEdit, it covers the heads that each caller has read.
		return func(states []state) []state {
			stored = append(states, state{})[0]
			// A copy of the bucket can have later heads than its oracle. Their fences must not refuse writers for ever.
			stored.lastVersion = max(stored.lastVersion, observedVersion)
			edit(&stored)
			return []state{stored}
		}
	})
	if err != nil {
		return state{}, err
	}
	o.ceiling.RaiseValue(stored.Ceiling)
	if o.floor.RaiseValue(stored.Floor); len(stored.rounds) == 0 {
		o.endedVersion.RaiseValue(stored.lastVersion)
	} else {
		o.endedVersion.RaiseValue(stored.rounds[0].Version - 1)
	}
	return stored, nil
}

// LoadBounds returns the stored bounds. If their ceiling is below required, it first raises that to target.
func (o *Oracle) LoadBounds(ctx context.Context, required, target uint64) (Bounds, error) {
	edit := func(s *state) {
		if required > 0 && s.Ceiling < max(required, s.Floor+1) {
			s.raiseCeiling(max(target, s.Ceiling+MinWidth))
		}
	}
	// A commit does not join roundEdits, whose leader may be in a backoff.
	stored, err := o.updateState(ctx, func() func(*state) { return edit })
	return stored.Bounds, err
}

// MinWidth is the count of timestamps that a new ceiling leaves above the floor. It is less than the
// duration of a round, so that successive rounds do not move the timestamps ahead of the real time.
const MinWidth = 500
