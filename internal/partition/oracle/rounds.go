package oracle

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

// ErrRoundLost means that all rounds of a version have ended before a snapshot has selected its timestamp.
var ErrRoundLost = errors.New("the round of the timestamp oracle has expired")

// Round keeps Version open. No writer may declare the fence of an open version, or of a higher one.
type Round struct {
	Version uint64
	id      uint64
	// expiry is the ceiling above which the round has ended.
	expiry uint64
}

// The ids of rounds. Version 0.5 also uses 0 and wall times, and gives each of its rounds a new version.
const (
	// ownRoundFlag is in the random id of the round of a snapshot that has found no other.
	ownRoundFlag = 1 << 63
	// sharedRoundID is the round of all other snapshots that are fencing their heads. They extend it, and none of them ends it.
	sharedRoundID = 1
	// selectedRoundID is the round of all snapshots whose timestamp is the ceiling. That is its expiry.
	selectedRoundID = 2
)

// IsShared reports whether other snapshots may depend on r.
func (r Round) IsShared() bool { return r.id&ownRoundFlag == 0 }

// GetTimestamp returns the timestamp of the snapshot, if r is a result of SelectTimestamp.
func (r Round) GetTimestamp() uint64 { return r.expiry }

type state struct {
	Bounds
	lastVersion uint64
	// rounds has ascending versions, of which several may be equal. The first version never decreases.
	rounds []Round
}

func (s *state) findRound(id uint64) (index int) {
	return slices.IndexFunc(s.rounds, func(open Round) bool { return open.id == id })
}

// raiseCeiling ends the rounds that expire below ceiling at the previous one.
func (s *state) raiseCeiling(ceiling uint64) {
	roundCount := len(s.rounds)
	if s.rounds = slices.DeleteFunc(s.rounds, func(round Round) bool { return round.expiry < ceiling }); len(s.rounds) < roundCount {
		s.Floor = s.Ceiling
	}
	s.Ceiling = max(s.Ceiling, ceiling)
}

// BeginRound returns an open round. Its lifetime counts from timestamp or the ceiling, whichever is higher. If no round was open, it is the
// caller's own, with a version above the fences of all heads that the instance has read. Otherwise it is shared. Writers read the
// oracle until that expires, so it gets only a third to a half of lifetime. After an error an own round may be stored, and the result is valid for EndRound.
func (o *Oracle) BeginRound(ctx context.Context, timestamp uint64, lifetime time.Duration) (Round, error) {
	own, span := Round{id: o.object.Client.Settings.GetRandom() | ownRoundFlag}, uint64(lifetime.Microseconds())
	var extendedExpiry uint64
	stored, err := o.submitEdit(ctx, func(s *state) {
		start := max(s.Ceiling, timestamp)
		switch index := s.findRound(sharedRoundID); {
		case s.findRound(own.id) >= 0:
		case len(s.rounds) == 0:
			s.lastVersion++
			s.rounds = append(s.rounds, Round{s.lastVersion, own.id, start + span})
		case index < 0:
			extendedExpiry = start + span/2
			s.rounds = slices.Insert(s.rounds, 0, Round{s.rounds[0].Version, sharedRoundID, extendedExpiry})
		case s.rounds[index].expiry < start+span/3:
			extendedExpiry = start + span/2
			s.rounds[index].expiry = extendedExpiry
		}
	})
	if err != nil {
		return own, err
	}
	if index := stored.findRound(own.id); index >= 0 {
		return stored.rounds[index], nil
	}
	shared := stored.rounds[stored.findRound(sharedRoundID)]
	if shared.expiry == extendedExpiry {
		o.scheduleExpiry(shared, lifetime/2)
	}
	return shared, nil
}

// scheduleExpiry lets the next higher ceiling end shared after delay, unless it has been
// extended again. The ceiling of a database that is ahead of all wall clocks would take much longer.
func (o *Oracle) scheduleExpiry(shared Round, delay time.Duration) {
	o.object.Client.Tasks.StartGoroutine(func(ctx context.Context) {
		if background.SleepFor(ctx, delay) != nil {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, delay)
		defer cancel()
		_, _ = o.submitEdit(ctx, func(s *state) { // After a failure the ceiling ends the round.
			if index := slices.Index(s.rounds, shared); index >= 0 {
				s.rounds[index].expiry = s.Ceiling
			}
		})
	})
}

// SelectTimestamp replaces an own round by one whose timestamp is the ceiling, and at least minTimestamp. Any higher ceiling then ends
// that. It is also at least proposed, unless another snapshot has selected the ceiling. The caller must have fenced its heads with round.Version.
func (o *Oracle) SelectTimestamp(ctx context.Context, round Round, minTimestamp, proposed uint64) (Round, error) {
	stored, err := o.submitEdit(ctx, func(s *state) {
		if !s.isVersionOpen(round.Version) {
			return
		}
		version := s.rounds[0].Version
		s.rounds = slices.DeleteFunc(s.rounds, func(open Round) bool { return open.id == round.id && !open.IsShared() })
		if s.findRound(selectedRoundID) < 0 || s.Ceiling < minTimestamp {
			s.raiseCeiling(max(minTimestamp, proposed))
			// If the floor has reached the ceiling, this state is the instant, and only the version must stay open.
			if s.Floor < s.Ceiling || !s.isVersionOpen(version) {
				s.rounds = slices.Insert(s.rounds, 0, Round{version, selectedRoundID, s.Ceiling})
			}
		}
	})
	if err == nil && !stored.isVersionOpen(round.Version) {
		err = ErrRoundLost
	}
	return Round{round.Version, selectedRoundID, stored.Ceiling}, err
}

// isVersionOpen reports whether no writer has been able to declare version since a round has had it.
func (s *state) isVersionOpen(version uint64) bool {
	return len(s.rounds) > 0 && s.rounds[0].Version <= version
}

// EndRound sets the floor to the ceiling, unless round has already ended. round is an own one, or a result of SelectTimestamp.
func (o *Oracle) EndRound(ctx context.Context, round Round) error {
	_, err := o.submitEdit(ctx, func(s *state) {
		if index := s.findRound(round.id); index >= 0 && (!round.IsShared() || s.Ceiling == round.expiry) {
			s.rounds, s.Floor = slices.Delete(s.rounds, index, index+1), s.Ceiling
		}
	})
	return err
}
