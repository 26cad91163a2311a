package bench

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

const (
	hotWriterCount = 300
	hotOrg         = 0
	// commitOperation is the name of the writers' operation in the hot workloads.
	commitOperation = "commit"
	closureTimeout  = time.Minute
	// closureProbeInterval is the interval between closures during hot-counter.
	closureProbeInterval = 4 * time.Second
	maxUsageAmount       = 1000
)

func getHotShape(o *Options, targets ...report.Target) workloadShape {
	return workloadShape{
		dataset: getOrgDataset(o, 0), instanceCount: hotWriterCount, mainOperations: []string{commitOperation}, targets: targets,
	}
}

// startWriters starts one closed-loop writer on each instance.
func (d *driver) startWriters(ctx context.Context, write func(context.Context, arrival)) {
	for slotIndex := range d.pool.slots {
		d.startClosedLoop(ctx, slotIndex, write)
	}
}

// getRunPrefix returns a key prefix in org that only this run uses.
func (d *driver) getRunPrefix(org int, kind string) string {
	return fmt.Sprintf("%s%s/%x/", dataset.GetOrgPrefix(org), kind, d.epoch)
}

func getUsageAmount(id dataset.ID) int64 { return 1 + int64(id.Nonce%maxUsageAmount) }

// usageOperation adds to a billing record and inserts a usage record.
type usageOperation struct {
	ID                      dataset.ID
	BillingKey, UsagePrefix string
	// IsClosure reads and rewrites the billing record instead of calling AddValue.
	IsClosure bool
}

func (o usageOperation) executeOperation(ctx context.Context, s *server, response *Response) error {
	usageKey := o.UsagePrefix + o.ID.String()
	return s.commitTransaction(ctx, response, func(tx *ledger.Tx) error {
		tx.InsertValue(usageKey, s.data.GenerateValue(usageKey, dataset.RecordSize))
		if !o.IsClosure {
			tx.AddValue(o.BillingKey, getUsageAmount(o.ID))
			return nil
		}
		value, err := tx.GetValue(o.BillingKey)
		if ignoreNotFound(err) != nil {
			return err
		}
		total, _ := strconv.ParseInt(string(value), 10, 64) // An absent record is 0; the final check parses every version.
		tx.PutValue(o.BillingKey, strconv.AppendInt(nil, total+getUsageAmount(o.ID), 10))
		return nil
	})
}

// hotCounterWorkload has every writer add to one org's billing record.
type hotCounterWorkload struct{ withoutPreparation }

func (*hotCounterWorkload) getShape(o *Options) workloadShape {
	if o.KillCombinerEvery > 0 {
		return getHotShape(o, report.NewOperationTarget(commitOperation, report.MetricP99, 900))
	}
	return getHotShape(o,
		report.NewOperationTarget(commitOperation, report.MetricRate, 1200),
		report.NewOperationTarget(commitOperation, report.MetricP99, 500),
		report.NewOperationTarget("closure", report.MetricLongestWait, 3000))
}

func getUsageKeys(d *driver) (billingKey, usagePrefix string) {
	return d.getRunPrefix(hotOrg, "billing") + "total", d.getRunPrefix(hotOrg, "usage")
}

func (*hotCounterWorkload) startLoad(ctx context.Context, d *driver) {
	billingKey, usagePrefix := getUsageKeys(d)
	newWriter := func(name string, timeout time.Duration, isClosure bool) func(context.Context, arrival) {
		return func(ctx context.Context, a arrival) {
			id := d.newID(a, hotOrg, 0)
			c := a.newWrite(name, usageOperation{ID: id, BillingKey: billingKey, UsagePrefix: usagePrefix, IsClosure: isClosure})
			c.timeout = timeout
			d.executeAttempt(ctx, attempt{ID: id, PartCount: 2}, c)
		}
	}
	d.startWriters(ctx, newWriter(commitOperation, defaultTimeout, false))
	if d.options.MachineIndex == 0 {
		d.startTicker(ctx, d.options.WarmUp, closureProbeInterval, newWriter("closure", closureTimeout, true))
	}
}

// inspectGroup pairs each version of the billing record with the usage record of
// the same transaction, whose amount it must add.
func (*hotCounterWorkload) inspectGroup(ctx context.Context, d *driver, _ int, _ []*attempt, found *findings) error {
	billingKey, usagePrefix := getUsageKeys(d)
	idByTransaction, err := d.findDocuments(ctx, usagePrefix, dataset.RecordSize, found)
	if err != nil {
		return err
	}
	var previousTotal int64
	for entry, err := range d.db.ScanHistory(ctx, billingKey, ledger.HistoryQuery{}) {
		if err != nil {
			return err
		}
		id := idByTransaction[entry.TransactionID]
		found.addPart(id, "billing", uint64(entry.Timestamp))
		total, err := strconv.ParseInt(string(entry.Value), 10, 64)
		if err != nil || total != previousTotal+getUsageAmount(id) {
			found.addViolation("%s added %d to a total of %d and got %q", id, getUsageAmount(id), previousTotal, entry.Value)
		}
		previousTotal = total
	}
	return nil
}
