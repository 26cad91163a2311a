package removal

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/registry"
)

// policyCache has the stored policies of one instance's last read.
type policyCache struct{ atomic.Pointer[cachedPolicies] }

type cachedPolicies struct {
	policies []registry.Policy
	loadedAt time.Time
}

// ListPage is read.Reader.ListPage with a first cursor that is recent under the policies of scan.Keys and of recordKeys.
// A snapshot has the timestamp of its partitions' last commit, which can be so old that the next pass would end its cursor.
func (r Remover) ListPage(ctx context.Context, scan read.Scan, cursor string, options read.Options, recordKeys ...keyrange.Range) (read.Page, error) {
	page, err := r.engine.GetReader().ListPage(ctx, scan, cursor, options)
	if err != nil || cursor != "" || options.AsOf != nil || page.Cursor == "" {
		return page, err
	}
	now, _ := r.partitions.Store.GetConfirmedTime()
	if now.Sub(time.UnixMicro(int64(page.Snapshot.StableTimestamp))) < policy.MinCursorAge {
		return page, nil
	}
	policies, err := r.loadPolicies(ctx)
	if err != nil {
		return read.Page{}, err
	}
	var minTimestamp uint64
	for _, p := range policies {
		selectsKeys := func(keys keyrange.Range) bool { return p.Keys.OverlapsRange(keys) && p.Pattern.MayMatchRange(keys) }
		if p.Pattern.Records != keyrange.OnlyRecords && (selectsKeys(scan.Keys) || slices.ContainsFunc(recordKeys, selectsKeys)) {
			minTimestamp = max(minTimestamp, p.GetMinCursorTimestamp(now))
		}
	}
	if page.Snapshot.StableTimestamp >= minTimestamp {
		return page, nil
	}
	r.partitions.RecordReachedTimestamp(minTimestamp)
	options.MinTimestamp = max(options.MinTimestamp, minTimestamp)
	return r.engine.GetReader().ListPage(ctx, scan, "", options)
}

// loadPolicies returns the policies that were stored at most policy.FeedProtectionInterval ago, and the declared ones.
func (r Remover) loadPolicies(ctx context.Context) ([]registry.Policy, error) {
	cache := engine.GetExtensionState[policyCache](r.engine)
	stored := cache.Load()
	if stored == nil || time.Since(stored.loadedAt) >= policy.FeedProtectionInterval {
		policies, err := r.registry.ReadPolicies(ctx)
		if err != nil && !errors.Is(err, failure.ErrCorrupt) { // No pass can run with a damaged registry.
			return nil, err
		}
		stored = &cachedPolicies{policies, time.Now()}
		cache.Store(stored)
	}
	policies := slices.Clip(stored.policies)
	for _, declared := range r.listPolicies() {
		policies = append(policies, registry.Policy{Scope: declared.getScope(), Ages: declared.getAges()})
	}
	return policies, nil
}
