package admin

import (
	"context"
	"encoding/json"
	"io"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// RemoveErasedKeys leaves the passes of the backup without history in store as version 0.5 starts them.
func RemoveErasedKeys(ctx context.Context, store objectstore.Store) error {
	return storeio.UseClient(ctx, store, []ledger.Option{}, func(client *storeio.Client) error {
		backup := backupStore{client}
		passCount, err := backup.countCompletePasses(ctx)
		for index := 0; index < passCount && err == nil; index++ {
			start, eTag, loadErr := backup.getStartTask(index).loadResultAndETag(ctx, 0)
			if loadErr != nil {
				return loadErr
			}
			start.ErasedKeys, start.HasEarlierErasedKeys = nil, false
			data, _ := json.Marshal(start)
			err = backup.getStartTask(index).ReplaceResult(ctx, 0, eTag, data)
		}
		return err
	})
}

// ExportAfterMetadata writes the increment since a timestamp, as if the earlier passes of its file had metadataSize bytes of metadata.
func ExportAfterMetadata(ctx context.Context, db *ledger.DB, output io.Writer, since ledger.Timestamp, metadataSize int) error {
	job := &exportJob{options: ExportOptions{History: true, Since: since}, progress: &progressCounter{}}
	if err := job.incrementBudget.ReserveMemory(metadataSize); err != nil {
		return err
	}
	return readSource(ctx, engine.UnwrapHandle(db), true, func(source exportSource) error {
		job.exportSource = source
		_, err := job.writePass(ctx, output)
		return err
	})
}
