package read

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// The heads of a standby get the versions of a pass one by one, whatever their clocks. Only
// the states up to its checkpoint are complete, and only in heads that were read after that was stored.

func (r Reader) isStandby() bool { return r.Partitions.Directory.Standby != nil }

// SelectCheckpoint turns a standby's read of the current state into one at its checkpoint. Other options are returned unchanged.
func (r Reader) SelectCheckpoint(ctx context.Context, options Options) (Options, error) {
	if !r.isStandby() || options.AsOf != nil {
		return options, nil
	}
	timestamp, err := r.Partitions.Directory.Standby.LoadTimestamp(ctx)
	options.AsOf = NewSnapshot(timestamp)
	options.AsOf.isCheckpoint = true
	return options, err
}

// loadStandbyView is loadSnapshotView on a standby. It sends no PUT.
func (s *Session) loadStandbyView(ctx context.Context, extent head.Extent) (*partition.View, error) {
	if err := s.reader.Partitions.Directory.Standby.RequireTimestamp(ctx, s.snapshot.MaxTimestamp); err != nil {
		return nil, err
	}
	return s.reader.loadExtent(ctx, extent, s.reader.Partitions.RequireFresh())
}
