package admin_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// BenchmarkOperations times each operation under the standard store profile, on
// partitions of 2,500 records of 200 bytes. Run it with -benchtime 1x.
func BenchmarkOperations(b *testing.B) {
	const partitionSize = 2500
	for _, recordCount := range []int{100_000, 1_000_000} {
		newStore := func() *faultstore.Store {
			store := faultstore.NewStore(memstore.NewStore(), faultstore.GetStandardProfile(), 1)
			b.Cleanup(store.Close)
			return store
		}
		// Each step needs the result of the one before, so each runs once.
		measure := func(name string, store *faultstore.Store, operation func(context.Context) error) {
			before, start := store.GetCounts(), time.Now()
			mustSucceed(b, operation(b.Context()))
			after := store.GetCounts()
			fmt.Printf("%-16s %8d records %6.2f s %6d GET %6d PUT %5d LIST\n", name, recordCount, time.Since(start).Seconds(),
				after.GetCount-before.GetCount, after.PutCount-before.PutCount, after.ListCount-before.ListCount)
		}
		store, restored, live := newStore(), newStore(), newStore()
		measure("load", store, func(ctx context.Context) error {
			var boundaries []string
			for start := partitionSize; start < recordCount; start += partitionSize {
				boundaries = append(boundaries, fmt.Sprintf("key/%08d", start))
			}
			plan, err := admin.NewLoadPlan(boundaries, 0)
			mustSucceed(b, err)
			mustSucceed(b, background.RunParallel(ctx, plan.GetPartitionCount(), func(ctx context.Context, partition int) error {
				return plan.LoadPartition(ctx, store, partition, generateRecords(partitionSize, func(index int) admin.Record {
					value := fmt.Appendf(nil, "%0200x", rand.Uint64())
					return admin.Record{Key: fmt.Sprintf("key/%08d", partition*partitionSize+index), Versions: []admin.Version{{Value: value}}}
				}))
			}))
			return plan.CreateDatabase(ctx, store)
		})
		var export bytes.Buffer
		for _, step := range []struct {
			name      string
			store     *faultstore.Store
			operation func(context.Context) error
		}{
			{"inspect", store, func(ctx context.Context) error { return getError(admin.InspectDatabase(ctx, openDatabase(b, store))) }},
			{"verify", store, func(ctx context.Context) error {
				return getError(admin.VerifyDatabase(ctx, store, admin.VerifyOptions{}))
			}},
			{"gc", store, func(ctx context.Context) error {
				return getError(admin.CollectGarbage(ctx, openDatabase(b, store), admin.GCOptions{}))
			}},
			{"gc --full", store, func(ctx context.Context) error {
				return getError(admin.CollectGarbage(ctx, openDatabase(b, store), admin.GCOptions{Full: true}))
			}},
			{"export", store, func(ctx context.Context) error {
				return getError(admin.ExportRecords(ctx, openDatabase(b, store), &export, admin.ExportOptions{}))
			}},
			{"export --history", store, func(ctx context.Context) error {
				return getError(admin.ExportRecords(ctx, openDatabase(b, store), io.Discard, admin.ExportOptions{History: true}))
			}},
			{"import, new", restored, func(ctx context.Context) error {
				return getError(admin.ImportRecords(ctx, restored, bytes.NewReader(export.Bytes()), admin.ImportOptions{JobID: "import"}))
			}},
			{"import, live", live, func(ctx context.Context) error {
				openDatabase(b, live)
				return getError(admin.ImportRecords(ctx, live, bytes.NewReader(export.Bytes()), admin.ImportOptions{JobID: "import"}))
			}},
		} {
			measure(step.name, step.store, step.operation)
		}
	}
}

func getError[Result any](_ Result, err error) error { return err }
