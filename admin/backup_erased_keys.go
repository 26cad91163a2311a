package admin

import (
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
)

// erasedKeyPageSize bounds the erased keys in one object.
const erasedKeyPageSize = 2048

// erasedKeyPages names the objects with the erased keys of a pass that its start has no room for.
type erasedKeyPages struct {
	Prefix string `json:"prefix"`
	Count  int    `json:"count"`
}

func (b backupStore) getErasedKeyPages(pages erasedKeyPages) typedTasks[[]exportErasedKey] {
	return newTasks[[]exportErasedKey](b.client, pages.Count, pages.Prefix)
}

// addErasedKeys gives start, which has the new header and the other fields of the previous pass, the erased keys that no pass lists.
func (j *backupJob) addErasedKeys(ctx context.Context, passIndex int, start *passStart) (err error) {
	interval := start.Header
	if passIndex > 1 && !j.plan.History && !start.HasEarlierErasedKeys {
		first, err := j.getStartTask(0).loadResult(ctx, 0)
		if err != nil {
			return err
		}
		interval.Since = first.Header.Timestamp
	}
	start.HasEarlierErasedKeys = true
	start.ErasedKeys, err = listErasedKeys(ctx, j.engine, interval)
	return err
}

// storeErasedKeyPages leaves at most one page in start. The names are new, so that two attempts to start a pass do not mix their pages.
func (b backupStore) storeErasedKeyPages(ctx context.Context, passIndex int, start *passStart) error {
	all, pageCount := start.ErasedKeys, max(len(start.ErasedKeys)-1, 0)/erasedKeyPageSize
	if pageCount == 0 {
		return nil
	}
	start.ErasedKeys = all[pageCount*erasedKeyPageSize:]
	start.ErasedKeyPages = erasedKeyPages{fmt.Sprintf("erased-keys/%06d-%016x/", passIndex, b.client.Settings.GetRandom()), pageCount}
	return background.RunParallel(ctx, pageCount, func(ctx context.Context, index int) error {
		return b.getErasedKeyPages(start.ErasedKeyPages).storeResult(ctx, index, all[index*erasedKeyPageSize:][:erasedKeyPageSize])
	})
}

// loadErasedKeys adds all erased keys of start to timestamps.
func (b backupStore) loadErasedKeys(ctx context.Context, start passStart, timestamps map[removal.KeyDigest]uint64) error {
	pages, err := b.getErasedKeyPages(start.ErasedKeyPages).loadResults(ctx)
	for _, page := range append(pages, start.ErasedKeys) {
		addErasedKeys(timestamps, page)
	}
	return err
}
