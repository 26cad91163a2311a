package standby

import (
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// successor is the one standby that may be promoted while the read-only fence of its primary has fenceVersion.
type successor struct {
	fenceVersion uint64
	id           storeio.DatabaseID
}

// ErrOtherSuccessor refuses the planned promotion of a second standby.
var ErrOtherSuccessor = fmt.Errorf("%w: the promotion of another standby of the primary has begun or finished", failure.ErrInvalidArgument)

// claimSuccession makes the standby with id the successor of p, whose read-only fence has fenceVersion. It is safe to repeat.
func (p *Primary) claimSuccession(ctx context.Context, id storeio.DatabaseID, fenceVersion uint64) error {
	partitions, claim := p.Engine.GetReader().Partitions, successor{fenceVersion, id}
	object := storeio.ListObject[successor]{
		Client: partitions.Store, Name: partitions.Directory.Names.GetStandbyPrefix() + "successor", Kind: codec.KindStandby,
		PutItem: func(e *codec.Encoder, s successor) {
			e.PutUint(s.fenceVersion)
			e.PutFixed(s.id[:])
		},
		GetItem: func(d *codec.Decoder) (s successor) {
			s.fenceVersion = d.GetUint()
			d.GetFixed(s.id[:])
			return s
		},
	}
	stored, err := object.UpdateItems(ctx, func(stored []successor) []successor {
		if len(stored) > 0 && stored[0].fenceVersion >= fenceVersion {
			return stored
		}
		return []successor{claim}
	})
	switch {
	case err != nil || stored[0] == claim:
		return err
	case stored[0].fenceVersion > fenceVersion:
		return errPrimaryChanged
	}
	return fmt.Errorf("%w: it is database %x; use that one, or finish its promotion", ErrOtherSuccessor, stored[0].id)
}
