package bench

import (
	"cmp"
	"context"
	"math/bits"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
)

// slugBatchSize adjacent slugs are read in one transaction.
const slugBatchSize = 128

// confirmSlugs sets the SlugTimestamp of each of checked that owns its slug. own
// are the attempts that this machine sent.
//
// The slugs of one org are spread over all slug partitions, so reading them by org
// costs a GET or two for each. Here each machine reads one range of the slugs of
// all machines in key order instead. findSlugs reads those that stay unconfirmed.
func (d *driver) confirmSlugs(ctx context.Context, own, checked []*attempt) {
	var claims []*attempt
	for _, a := range own {
		if a.Slug != 0 {
			claims = append(claims, &attempt{ID: a.ID, Group: a.Group, Slug: a.Slug})
		}
	}
	claims, _ = d.exchangeAttempts(ctx, "claims", claims, func(a *attempt) int {
		receiver, _ := bits.Mul64(a.Slug, uint64(d.options.MachineCount))
		return int(receiver)
	})
	slices.SortFunc(claims, func(a, b *attempt) int { return cmp.Compare(a.Slug, b.Slug) })
	batches := slices.Collect(slices.Chunk(claims, slugBatchSize))
	readCtx, cancel := context.WithTimeout(ctx, d.options.MachineTimeout)
	defer cancel()
	_ = runInParallel(readCtx, len(batches), groupConcurrency, func(ctx context.Context, index int) error {
		// Every machine waits for the slowest batch.
		ctx, cancel := context.WithTimeout(ctx, defaultTimeout)
		defer cancel()
		if err := d.confirmSlugBatch(ctx, batches[index]); err != nil {
			d.reportStep("Reading %d slugs one by one, after this error: %v", len(batches[index]), err)
		}
		return nil
	})
	timestamps := map[dataset.ID]uint64{}
	claims, _ = d.exchangeAttempts(ctx, "owners", claims, d.getChecker)
	for _, claim := range claims {
		timestamps[claim.ID] = claim.SlugTimestamp
	}
	for _, a := range checked {
		a.SlugTimestamp = timestamps[a.ID]
	}
}

func (d *driver) confirmSlugBatch(ctx context.Context, claims []*attempt) error {
	keys := make([]string, len(claims))
	for index, claim := range claims {
		keys[index] = dataset.GetSlugKey(claim.Slug)
	}
	var entries []ledger.Entry
	err := d.db.RunReadTransaction(ctx, func(tx *ledger.ReadTx) (err error) {
		entries, err = d.data.GetEntries(tx, keys...)
		return err
	})
	if err != nil {
		return err
	}
	for index, entry := range entries {
		if string(entry.Value) == claims[index].ID.String() {
			claims[index].SlugTimestamp = uint64(entry.Timestamp)
		}
	}
	return nil
}

// findSlugs adds the slug of each attempt that owns it. If two publishes claimed
// one slug, the one that does not own it now lacks this part.
func (d *driver) findSlugs(ctx context.Context, attempts []*attempt, found *findings) error {
	var unconfirmed []*attempt
	for _, a := range attempts {
		if a.SlugTimestamp == 0 {
			unconfirmed = append(unconfirmed, a)
		} else {
			d.addSlug(a, a.SlugTimestamp, found)
		}
	}
	return runInParallel(ctx, len(unconfirmed), readConcurrency, func(ctx context.Context, index int) error {
		a := unconfirmed[index]
		key := dataset.GetSlugKey(a.Slug)
		entry, err := d.data.SelectReads(d.db, key).GetEntry(ctx, key)
		switch {
		case ignoreNotFound(err) != nil:
			return err
		case string(entry.Value) == a.ID.String():
			d.addSlug(a, uint64(entry.Timestamp), found)
		case entry.Exists && a.Outcome == outcomeCommitted:
			found.addViolation("slug %q has two owners: %s and %q", entry.Key, a.ID, entry.Value)
		case !entry.Exists && a.Outcome == outcomeRejected:
			found.addViolation("publish %s was rejected, but slug %016x has no owner", a.ID, a.Slug)
		}
		return nil
	})
}

func (d *driver) addSlug(owner *attempt, timestamp uint64, found *findings) {
	found.addPart(owner.ID, "slug", timestamp)
	if d.data.IsLoadedSlug(owner.Slug) {
		found.addViolation("publish %s replaced the owner of the loaded slug %016x", owner.ID, owner.Slug)
	}
}
