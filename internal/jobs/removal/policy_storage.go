package removal

import (
	"context"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/registry"
)

// Until a declared policy is stored, another instance may apply shorter ages to its keys. So one task per instance
// stores all new policies with one PUT, and both Close and the commits of those keys wait for it.

// startStorage stores the policies of declared that are not stored yet. It requires declared.mutex.
func (r Remover) startStorage(declared *declarations) {
	if declared.attemptEnded != nil {
		return
	}
	declared.attemptEnded = make(chan struct{})
	r.engine.SetCommitBarrier(declared.waitForStorage)
	r.partitions.Tasks.BeginTask()
	r.partitions.Tasks.StartGoroutine(func(ctx context.Context) {
		defer r.partitions.Tasks.EndTask()
		r.runStorage(ctx, declared)
	})
}

// runStorage returns when all policies are stored, or when an attempt has failed during Close.
func (r Remover) runStorage(ctx context.Context, declared *declarations) {
	tasks := r.partitions.Tasks
	for {
		declared.mutex.Lock()
		batch := declared.policies[declared.storedCount:]
		if len(batch) == 0 {
			declared.attemptEnded = nil
			r.engine.SetCommitBarrier(nil)
		}
		declared.mutex.Unlock()
		if len(batch) == 0 {
			return
		}
		attemptContext, cancel := context.WithTimeout(ctx, r.partitions.Settings.OperationTimeout)
		err := r.storePolicies(attemptContext, batch)
		declared.finishAttempt(len(batch), err, attemptContext.Err() != nil)
		if cancel(); err == nil {
			for _, stored := range batch {
				tasks.StartGoroutine(func(ctx context.Context) { r.schedulePasses(ctx, stored) })
			}
			continue
		}
		if tasks.IsDraining() {
			tasks.RecordCloseError(fmt.Errorf("%d declared retention policies may not be stored: %w", len(batch), err))
			return
		}
		r.partitions.Telemetry.ReportFailure(ctx, "store retention", err)
		_ = background.SleepUnless(ctx, r.partitions.Settings.AddJitter(policy.MinRetentionInterval), tasks.GetDraining()) // ctx ends only during Close.
	}
}

func (d *declarations) finishAttempt(policyCount int, err error, hasTimedOut bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isRegistryUnusable = err != nil && !hasTimedOut; err == nil {
		d.storedCount += policyCount
	}
	close(d.attemptEnded)
	d.attemptEnded = make(chan struct{})
}

// waitForStorage is an engine.CommitBarrier. A damaged or forbidden registry, which the log and Close report, stops no commit.
func (d *declarations) waitForStorage(ctx context.Context, keys []string, ranges []keyrange.Range) error {
	isWritten := func(p *Policy) bool {
		return slices.ContainsFunc(keys, p.containsKey) || slices.ContainsFunc(ranges, p.Keys.OverlapsRange)
	}
	for {
		d.mutex.Lock()
		unstored, attemptEnded, isRegistryUnusable := d.policies[d.storedCount:], d.attemptEnded, d.isRegistryUnusable
		d.mutex.Unlock()
		if isRegistryUnusable || !slices.ContainsFunc(unstored, isWritten) {
			return nil
		}
		select {
		case <-attemptEnded:
		case <-ctx.Done():
			return fmt.Errorf("the retention policy of a written key is not stored yet: %w", ctx.Err())
		}
	}
}

func (p *Policy) containsKey(key string) bool {
	return p.Keys.ContainsKey(key) && p.Pattern.MatchesKey(key)
}

// storePolicies stores the ages of policies that are longer than the stored ones, and logs each difference.
func (r Remover) storePolicies(ctx context.Context, policies []*Policy) error {
	extensions := make([]registry.Policy, len(policies))
	for index, declared := range policies {
		extensions[index] = registry.Policy{Scope: declared.getScope(), Ages: declared.getAges()}
	}
	previousAges, err := r.registry.ExtendPolicies(ctx, extensions...)
	if err != nil {
		return err
	}
	logger := r.partitions.Settings.Logger
	for index, previous := range previousAges {
		switch name, declared := policies[index].Name, extensions[index].Ages; {
		case previous == declared:
		case declared.ExtendAges(previous) == declared:
			logger.InfoContext(ctx, "ledger: stored a retention policy", "policy", name, "previous", previous.String(), "stored", declared.String())
		default:
			logger.WarnContext(ctx, "ledger: the declared retention is shorter than the stored one, which applies until ShortenRetention is called",
				"policy", name, "declared", declared.String(), "stored", previous.String())
		}
	}
	return nil
}
