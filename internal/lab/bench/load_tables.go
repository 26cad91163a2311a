package bench

import (
	"cmp"
	"context"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// loadTables is loadDatabase for a dataset with UsesTables, whose keys an admin.LoadPlan cannot write.
func (d *driver) loadTables(ctx context.Context, id storeio.DatabaseID, options ...ledger.Option) (err error) {
	partitions, err := d.data.GetTablePartitions(ctx)
	if err != nil {
		return err
	}
	settings, err := config.BuildConfig(options)
	if err != nil {
		return err
	}
	client, err := storeio.NewClient(d.store, settings)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, client.Close(ctx)) }()
	names, isStored := storeio.NewNames(id), map[string]bool{}
	starts := []string{"", keyrange.StatusNamespace, keyrange.IdempotencyNamespace, keyrange.UserNamespace}
	for _, partition := range partitions {
		starts, isStored[names.GetHeadName(head.GetID(partition.Start))] = append(starts, partition.Start), true
	}
	return d.loadPartitions(ctx, len(partitions), func(ctx context.Context, index int) error {
		keys := keyrange.Range{Start: partitions[index].Start}
		if index+1 < len(partitions) {
			keys.End = partitions[index+1].Start
		}
		writer := bulk.NewWriter(ctx, client, names, keys)
		defer writer.Close()
		for version := range prefetchValues(partitions[index].Records) {
			if err := writer.AddVersion(version); err != nil {
				return err
			}
		}
		return writer.FinishPartition()
	}, func() error { return directory.CreateDatabase(ctx, client, id, starts, isStored) })
}
