package standby

import (
	"context"
	"fmt"
	"math"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// One object of a primary orders its promotions and its returns to the writable state. A planned promotion stores a revocable claim
// before its last pass. Every promotion that reaches the primary stores a final claim before its standby can accept a write. A
// return to the writable state revokes the claim before it lifts the fence, and is refused by a final one.

// claim names the standby that may be promoted while the read-only fence of its primary has fenceVersion. A revocation has the zero id.
type claim struct {
	fenceVersion uint64
	id           storeio.DatabaseID
	// isRevocable is false in a claim of version 0.5, whose promotion may have finished.
	isRevocable bool
}

// finalVersion is the fenceVersion of a final claim, which no change of the fence ends.
const finalVersion = math.MaxUint64

// isBinding reports whether the standby of c may accept writes. fenceVersion is the highest that a head of the primary has.
func (c claim) isBinding(fenceVersion uint64) bool {
	return c.id != storeio.DatabaseID{} && !c.isRevocable && c.fenceVersion >= fenceVersion
}

var (
	// ErrOtherSuccessor refuses the promotion of a second standby.
	ErrOtherSuccessor = fmt.Errorf("%w: the promotion of another standby of the primary has begun or finished", failure.ErrInvalidArgument)
	// ErrReplaced refuses to make a primary writable beside its successor.
	ErrReplaced = fmt.Errorf("%w: a promotion has replaced this database with its standby", failure.ErrInvalidArgument)
)

func (c claim) newOtherSuccessorError() error {
	return fmt.Errorf("%w: it is database %x; use that one, or finish its promotion", ErrOtherSuccessor, c.id)
}

// updateClaim replaces the claim of primary with the result of decide, and returns its error.
// The object is a list, in which a second element marks a revocable claim. Version 0.5 reads only the first.
func updateClaim(ctx context.Context, primary *engine.Engine, ignoresDamage bool, decide func(stored claim) (claim, error)) (refusal error) {
	partitions := primary.GetReader().Partitions
	object := storeio.ListObject[claim]{
		Client: partitions.Store, Name: partitions.Directory.Names.GetStandbyPrefix() + "successor", Kind: codec.KindStandby, IgnoresDamage: ignoresDamage,
		PutItem: func(e *codec.Encoder, c claim) {
			e.PutUint(c.fenceVersion)
			e.PutFixed(c.id[:])
		},
		GetItem: func(d *codec.Decoder) (c claim) {
			c.fenceVersion = d.GetUint()
			d.GetFixed(c.id[:])
			return c
		},
	}
	_, err := object.UpdateItems(ctx, func(items []claim) []claim {
		var next claim
		if len(items) > 0 {
			next = claim{items[0].fenceVersion, items[0].id, len(items) > 1}
		}
		if next, refusal = decide(next); next.isRevocable {
			return []claim{next, {}}
		} else if next == (claim{}) {
			return items
		}
		return []claim{next}
	})
	if err != nil {
		return err
	}
	return refusal
}

// claimSuccession stores the revocable claim of the standby with id. p's read-only fence has fenceVersion. It is safe to repeat.
func (p *Primary) claimSuccession(ctx context.Context, id storeio.DatabaseID, fenceVersion uint64) error {
	return updateClaim(ctx, p.Engine, false, func(stored claim) (claim, error) {
		switch {
		case stored.fenceVersion < fenceVersion:
			return claim{fenceVersion, id, true}, nil
		case stored.id == id:
			return stored, nil
		case stored.id == storeio.DatabaseID{}:
			return stored, errPrimaryChanged
		}
		return stored, stored.newOtherSuccessorError()
	})
}

// confirmSuccession makes the claim final that claimSuccession has stored for fenceVersion.
func (p *Primary) confirmSuccession(ctx context.Context, id storeio.DatabaseID, fenceVersion uint64) error {
	return updateClaim(ctx, p.Engine, false, func(stored claim) (claim, error) {
		switch {
		case stored.id == id && (stored.fenceVersion == fenceVersion || stored.fenceVersion == finalVersion):
			return claim{fenceVersion: finalVersion, id: id}, nil
		case stored.id == id || stored.id == storeio.DatabaseID{}:
			return stored, errPrimaryChanged
		}
		return stored, stored.newOtherSuccessorError()
	})
}

// ForceSuccession stores the final claim of the standby with id, even in place of a revocable claim of another.
// fenceVersion is the highest version of the read-only fence in primary, or 0 if that is unknown.
func ForceSuccession(ctx context.Context, primary *engine.Engine, id storeio.DatabaseID, fenceVersion uint64) error {
	return updateClaim(ctx, primary, false, func(stored claim) (claim, error) {
		if stored.id != id && stored.isBinding(fenceVersion) {
			return stored, stored.newOtherSuccessorError()
		}
		return claim{fenceVersion: finalVersion, id: id}, nil
	})
}

// refuseRelease makes a binding claim final, because one of version 0.5 would end with the next change of the fence.
func (c claim) refuseRelease() (claim, error) {
	return claim{fenceVersion: finalVersion, id: c.id}, fmt.Errorf("%w: database %x may accept writes, so this one stays read-only", ErrReplaced, c.id)
}

// RequireNoSuccessor returns ErrReplaced if a standby of primary may accept writes. It must precede
// the choice of a new version for the fence. fenceVersion is the highest version that a head has.
func RequireNoSuccessor(ctx context.Context, primary *engine.Engine, fenceVersion uint64) error {
	return updateClaim(ctx, primary, false, func(stored claim) (claim, error) {
		if stored.isBinding(fenceVersion) {
			return stored.refuseRelease()
		}
		return stored, nil
	})
}

// RevokeSuccession must precede the fence with writableVersion that makes primary writable. No promotion that has begun
// under an earlier fence can finish afterwards. Unless isForced is set, it fails as RequireNoSuccessor does.
func RevokeSuccession(ctx context.Context, primary *engine.Engine, fenceVersion, writableVersion uint64, isForced bool) error {
	return updateClaim(ctx, primary, isForced, func(stored claim) (claim, error) {
		switch isBinding := stored.isBinding(fenceVersion); {
		case isBinding && !isForced:
			return stored.refuseRelease()
		case isBinding || stored.fenceVersion < writableVersion:
			return claim{fenceVersion: writableVersion}, nil
		}
		return stored, nil
	})
}
