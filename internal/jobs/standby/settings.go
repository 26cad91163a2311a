package standby

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/registry"
)

// settings is what a primary stores outside its keys. Each pass has them, and they take effect with the promotion.
type settings struct {
	Policies           []registry.Policy
	ClockOffsetVersion uint64
}

func loadSettings(ctx context.Context, primary *engine.Engine) (loaded settings, err error) {
	partitions := primary.GetReader().Partitions
	view, err := partitions.LoadHead(ctx, copiedKeys.Start, partition.Freshness{})
	if err == nil {
		loaded.ClockOffsetVersion = view.GetClockOffsetVersion()
		loaded.Policies, err = registry.NewRegistry(partitions.Store, partitions.Directory.Names).ListPolicies(ctx)
	}
	return loaded, err
}

func (s settings) equalsSettings(other settings) bool {
	return s.ClockOffsetVersion == other.ClockOffsetVersion && slices.Equal(s.Policies, other.Policies)
}

func (r *Replica) storeSettings(ctx context.Context) error {
	err := registry.NewRegistry(r.partitions.Store, r.getNames()).InheritPolicies(ctx, r.pass.Policies)
	if err == nil && r.pass.ClockOffsetVersion != 0 {
		err = r.engine.RaiseFence(ctx, head.NewClockOffsetFence(r.pass.ClockOffsetVersion))
	}
	return err
}
