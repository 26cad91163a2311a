package registry

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// Erasure removes the versions in Keys that had ended at Timestamp, and their index entries.
type Erasure struct {
	Keys      keyrange.Range
	Timestamp uint64
}

type storedErasure struct {
	Erasure
	isFinished bool
}

func (e Erasure) affectsProtection(p protection) bool {
	return !p.isFeed && e.Timestamp > p.timestamp && e.Keys.OverlapsRange(p.keys)
}

func (s *state) dropFinishedErasures() {
	s.erasures = slices.DeleteFunc(s.erasures, func(e storedErasure) bool {
		return e.isFinished && !slices.ContainsFunc(s.protections, e.affectsProtection)
	})
}

// BeginErasure registers erasure. Its bounds replace those of the erasures and protections inside it, which may hold erased keys.
func (r Registry) BeginErasure(ctx context.Context, erasure Erasure) error {
	return r.updateState(ctx, func(s *state) error {
		s.erasures = append(slices.DeleteFunc(s.erasures, func(other storedErasure) bool {
			return erasure.Keys.ContainsRange(other.Keys) && other.Timestamp <= erasure.Timestamp
		}), storedErasure{Erasure: erasure})
		for index, p := range s.protections {
			if erasure.Keys.ContainsRange(p.keys) {
				s.protections[index].keys = erasure.Keys
			}
		}
		return nil
	})
}

// FinishErasure records that no read can return a version that erasure selects.
func (r Registry) FinishErasure(ctx context.Context, erasure Erasure) error {
	return r.updateState(ctx, func(s *state) error {
		if index := slices.Index(s.erasures, storedErasure{Erasure: erasure}); index >= 0 {
			s.erasures[index].isFinished = true
		}
		return nil
	})
}

// ListErasures returns the erasures above the timestamp of the protection id, in its keys, that had not finished when it
// was added. It may return earlier ones too. It returns ErrHistoryUnavailable if the protection has been dropped.
func (r Registry) ListErasures(ctx context.Context, id uint64) (erasures []Erasure, err error) {
	current, _, err := r.readState(ctx)
	if err != nil {
		return nil, err
	}
	p, err := current.findProtection(id)
	if err != nil {
		return nil, err
	}
	for _, stored := range current.erasures {
		if stored.affectsProtection(*p) {
			erasures = append(erasures, stored.Erasure)
		}
	}
	return erasures, nil
}
