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
// That needs only a round that is still open after the snapshot has fenced its heads, whoever has begun it. Snapshots of all instances
// therefore use shared rounds. Each performs every step, and sends no PUT for a step that another has stored.
package oracle

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// ErrRoundLost means that another instance has ended a round, or that the timestamp at which it ended is unknown.
var ErrRoundLost = errors.New("the round of the timestamp oracle has expired")

// Oracle is one instance's access to the timestamp oracle. It is safe for concurrent use.
type Oracle struct {
	// MaxSharedRoundCount is how many shared rounds a snapshot tries before its own. Only tests change it.
	MaxSharedRoundCount int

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

// Round is a snapshot that is fencing its heads.
type Round struct {
	Version uint64
	id      uint64
	// expiry is the ceiling above which the round has ended. Before SelectTimestamp, it then counts as abandoned.
	expiry uint64
}

// ownRoundFlag is in the id of each round of BeginRound. That of a shared round is its group.
const ownRoundFlag = 1 << 63

// IsShared reports whether r is a result of JoinRound.
func (r Round) IsShared() bool { return r.id&ownRoundFlag == 0 }

type state struct {
	Bounds
	lastVersion uint64
	// rounds has ascending versions.
	rounds []Round
}

// findRound accepts any version if round.Version is 0.
func (s *state) findRound(round Round) (index int) {
	return slices.IndexFunc(s.rounds, func(open Round) bool {
		return open.id == round.id && (round.Version == 0 || open.Version == round.Version)
	})
}

// raiseCeiling ends the rounds that expire below ceiling at the previous one.
func (s *state) raiseCeiling(ceiling uint64) {
	roundCount := len(s.rounds)
	if s.rounds = slices.DeleteFunc(s.rounds, func(round Round) bool { return round.expiry < ceiling }); len(s.rounds) < roundCount {
		s.Floor = s.Ceiling
	}
	s.Ceiling = max(s.Ceiling, ceiling)
}

// NewOracle returns the Oracle of the database that has names.
func NewOracle(client *storeio.Client, names storeio.Names) *Oracle {
	return &Oracle{MaxSharedRoundCount: 6, object: newStateObject(client, names), roundEdits: editQueue{leaderLock: make(chan struct{}, 1)}}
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

// BeginRound stores a new round, whose version is above the fences of all heads that the instance has read. It
// expires once the ceiling is lifetime above both its current value and timestamp.
// After an error the round may be stored, and the result is valid for EndRound.
func (o *Oracle) BeginRound(ctx context.Context, timestamp uint64, lifetime time.Duration) (Round, error) {
	return o.openRound(ctx, o.object.Client.Settings.GetRandom()|ownRoundFlag, timestamp, lifetime)
}

// JoinRound is BeginRound that returns the shared round of group, and begins it unless it is open. Any participant may end it.
func (o *Oracle) JoinRound(ctx context.Context, group, timestamp uint64, lifetime time.Duration) (Round, error) {
	return o.openRound(ctx, group&^ownRoundFlag, timestamp, lifetime)
}

func (o *Oracle) openRound(ctx context.Context, id, timestamp uint64, lifetime time.Duration) (Round, error) {
	round := Round{id: id}
	stored, err := o.submitEdit(ctx, func(s *state) {
		if s.findRound(round) < 0 {
			s.lastVersion++
			s.rounds = append(s.rounds, Round{s.lastVersion, id, max(s.Ceiling, timestamp) + uint64(lifetime.Microseconds())})
		}
	})
	if err != nil {
		return round, err
	}
	return stored.rounds[stored.findRound(round)], nil
}

// SelectTimestamp returns the timestamp of the snapshot, which is at least minTimestamp. Any higher ceiling then ends round.
func (o *Oracle) SelectTimestamp(ctx context.Context, round Round, minTimestamp uint64) (uint64, error) {
	return o.ProposeTimestamp(ctx, round, minTimestamp, minTimestamp)
}

// ProposeTimestamp is SelectTimestamp whose result is also at least proposed, unless round is shared and already has a
// timestamp. That one is final, because other participants use it. If it is below minTimestamp, round ends and is lost.
func (o *Oracle) ProposeTimestamp(ctx context.Context, round Round, minTimestamp, proposed uint64) (uint64, error) {
	stored, err := o.submitEdit(ctx, func(s *state) {
		if index := s.findRound(round); index >= 0 {
			open := &s.rounds[index]
			if isFinal := open.IsShared() && open.expiry == s.Ceiling; !isFinal {
				open.expiry = max(s.Ceiling, minTimestamp, proposed)
			}
			s.raiseCeiling(max(open.expiry, minTimestamp))
		}
	})
	if err == nil && stored.findRound(round) < 0 {
		return 0, ErrRoundLost
	}
	return stored.Ceiling, err
}

// EndRound sets the floor to the ceiling, unless round has already ended.
func (o *Oracle) EndRound(ctx context.Context, round Round) error {
	_, err := o.submitEdit(ctx, func(s *state) {
		if index := s.findRound(round); index >= 0 {
			s.rounds, s.Floor = slices.Delete(s.rounds, index, index+1), s.Ceiling
		}
	})
	return err
}
