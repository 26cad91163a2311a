package bench

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

// incrementOperation reads Keys and rewrites each as "COUNT ID", where COUNT is
// one more than it was. A lost update shows as a gap in a key's history.
type incrementOperation struct {
	ID   dataset.ID
	Keys []string
}

func (o incrementOperation) executeOperation(ctx context.Context, s *server, response *Response) error {
	return s.commitTransaction(ctx, response, func(tx *ledger.Tx) error {
		entries, err := o.readKeys(tx)
		if err != nil {
			return err
		}
		for index, entry := range entries {
			count := 0
			if entry.Exists {
				if count, _, err = parseIncrement(entry.Value); err != nil {
					return markWrongAnswer(err)
				}
			}
			tx.PutValue(o.Keys[index], fmt.Appendf(nil, "%d %s", count+1, o.ID))
		}
		return nil
	})
}

// readKeys uses GetValue for a single key, as an application would.
func (o incrementOperation) readKeys(tx *ledger.Tx) ([]ledger.Entry, error) {
	if len(o.Keys) > 1 {
		return tx.GetEntries(o.Keys...)
	}
	value, err := tx.GetValue(o.Keys[0])
	return []ledger.Entry{{Value: value, Exists: err == nil}}, ignoreNotFound(err)
}

func parseIncrement(value []byte) (count int, id dataset.ID, err error) {
	countText, idText, _ := strings.Cut(string(value), " ")
	if count, err = strconv.Atoi(countText); err == nil {
		id, err = dataset.ParseID([]byte(idText))
	}
	return count, id, err
}

func (d *driver) runIncrement(ctx context.Context, a arrival, name string, increment incrementOperation) {
	c := a.newWrite(name, increment)
	c.timeout = closureTimeout
	d.executeAttempt(ctx, attempt{ID: increment.ID, PartCount: len(increment.Keys)}, c)
}

// findIncrements adds every version of key, and checks that they count from 1.
func (d *driver) findIncrements(ctx context.Context, key string, found *findings) error {
	previousCount := 0
	for entry, err := range d.db.ScanHistory(ctx, key, ledger.HistoryQuery{}) {
		if err != nil {
			return err
		}
		count, id, err := parseIncrement(entry.Value)
		if err != nil || count != previousCount+1 {
			found.addViolation("key %q has the version %q after count %d", key, entry.Value, previousCount)
		}
		found.addPart(id, key, uint64(entry.Timestamp))
		previousCount = count
	}
	return nil
}

// hotClosureWorkload has every writer read and rewrite one key or, with tables, run a chargeOperation.
type hotClosureWorkload struct{}

func (*hotClosureWorkload) prepareData(ctx context.Context, d *driver) error {
	if !d.data.UsesTables {
		return nil
	}
	return d.createBillingPlan(ctx)
}

func (*hotClosureWorkload) getShape(o *Options) workloadShape {
	return getHotShape(o,
		report.NewOperationTarget(commitOperation, report.MetricRate, 20),
		report.NewOperationTarget(commitOperation, report.MetricLongestWait, float64(closureTimeout/time.Millisecond)),
		report.NewMaximumTarget("requests per commit", 40, func(r *report.Report) float64 {
			return r.RequestsPerCommit.Put + r.RequestsPerCommit.List + r.RequestsPerCommit.Get
		}))
}

func getHotClosureKey(d *driver) string { return d.getRunPrefix(hotOrg, "billing") + "count" }

func (*hotClosureWorkload) startLoad(ctx context.Context, d *driver) {
	d.startWriters(ctx, func(ctx context.Context, a arrival) {
		if d.data.UsesTables {
			id := d.newID(a, hotOrg, 0)
			c := a.newWrite(commitOperation, chargeOperation{id, getAccountKey(d)})
			c.timeout = closureTimeout
			d.executeAttempt(ctx, attempt{ID: id, PartCount: 2}, c)
			return
		}
		d.runIncrement(ctx, a, commitOperation, incrementOperation{d.newID(a, 0, 0), []string{getHotClosureKey(d)}})
	})
}

func (*hotClosureWorkload) inspectGroup(ctx context.Context, d *driver, _ int, _ []*attempt, found *findings) error {
	if d.data.UsesTables {
		return d.findCharges(ctx, found)
	}
	return d.findIncrements(ctx, getHotClosureKey(d), found)
}

// The keys of large-transaction: quotaKeyCount in quotaOrgCount orgs.
const (
	quotaKeyCount, quotaOrgCount = 10000, 100
	largeTransactionInstances    = 30
)

// largeTransactionWorkload runs transactions of 200, 30 and 1 random keys of one set.
type largeTransactionWorkload struct{ withoutPreparation }

func (*largeTransactionWorkload) getShape(o *Options) workloadShape {
	return workloadShape{
		dataset: getOrgDataset(o, 0), instanceCount: largeTransactionInstances,
		mainOperations: []string{"commit_1", "commit_30", "commit_200"},
		targets: []report.Target{
			report.NewOperationTarget("commit_30", report.MetricP99, 1000),
			report.NewOperationTarget("commit_200", report.MetricP99, 2000),
			report.NewOperationTarget("commit_1", report.MetricSuccessRatio, 1),
			report.NewOperationTarget("commit_30", report.MetricSuccessRatio, 1),
			report.NewOperationTarget("commit_200", report.MetricSuccessRatio, 1),
		},
	}
}

// getQuotaKeys returns the keyCount distinct random keys of the transaction id.
func getQuotaKeys(d *driver, id dataset.ID, keyCount int) (keys []string) {
	for draw := uint64(0); len(keys) < keyCount; draw++ {
		index := int(dataset.HashNumbers(id.Nonce, draw) % quotaKeyCount)
		if key := d.getRunPrefix(index%min(quotaOrgCount, d.data.OrgCount), "quota") + strconv.Itoa(index); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (*largeTransactionWorkload) startLoad(ctx context.Context, d *driver) {
	start := func(rate float64, keyCount int) {
		d.startArrivals(ctx, rate, func(ctx context.Context, a arrival) {
			id := d.newID(a, 0, 0)
			d.runIncrement(ctx, a, fmt.Sprint("commit_", keyCount), incrementOperation{id, getQuotaKeys(d, id, keyCount)})
		})
	}
	start(50, 1)
	start(4, 30)
	start(0.5, 200)
}

func (*largeTransactionWorkload) inspectGroup(ctx context.Context, d *driver, _ int, attempts []*attempt, found *findings) error {
	var keys []string
	for _, a := range attempts {
		keys = append(keys, getQuotaKeys(d, a.ID, a.PartCount)...)
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	return runInParallel(ctx, len(keys), 8*readConcurrency, func(ctx context.Context, index int) error {
		return d.findIncrements(ctx, keys[index], found)
	})
}
