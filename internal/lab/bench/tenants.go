package bench

import (
	"context"
	"fmt"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

const (
	// A bulk transaction inserts bulkRecordCount values that are just small enough to pass through the head.
	bulkRecordCount, bulkRecordSize = 60, 3900
	// fullBulkRate is the bulk transactions per second at scale 1, which are 47 MB/s.
	fullBulkRate = 200
	// maxLoadedP99 is the p99 in milliseconds of a publish under the loads that are added to fleet.
	maxLoadedP99 = 450
)

// getNoisyOrg returns the org with the additional load. It is the least popular, so fleet's operations are those of other orgs.
func getNoisyOrg(d *driver) int { return d.data.OrgCount - 1 }

// listLoadedTargets returns the targets of the operations with names.
func listLoadedTargets(names ...string) (targets []report.Target) {
	for _, name := range names {
		targets = append(targets, report.NewOperationTarget(name, report.MetricP99, maxLoadedP99), report.NewOperationTarget(name, report.MetricSuccessRatio, 0.999))
	}
	return targets
}

// giantTenantWorkload is fleet with one org that publishes as often as all others together, and polls at a tenth of that rate.
type giantTenantWorkload struct{ fleetWorkload }

func (w *giantTenantWorkload) getShape(o *Options) workloadShape {
	shape := w.fleetWorkload.getShape(o)
	shape.mainOperations, shape.targets = append(shape.mainOperations, "giant_publish"), listLoadedTargets("publish", "giant_publish", "giant_poll")
	return shape
}

func (w *giantTenantWorkload) startLoad(ctx context.Context, d *driver) {
	const publishesPerPoll = 10
	w.fleetWorkload.startLoad(ctx, d)
	org, rate := getNoisyOrg(d), fullPublishRate*d.options.Scale*d.options.getLoadShare()
	d.startArrivals(ctx, rate, func(ctx context.Context, a arrival) {
		w.runNamedPublish(ctx, d, a, "giant_publish", publishOperation{Org: org, Channel: a.random.IntN(dataset.ChannelCount), Slug: w.drawSlug(d, a)})
	})
	d.startArrivals(ctx, rate/publishesPerPoll, func(ctx context.Context, a arrival) {
		channel := a.random.IntN(dataset.ChannelCount)
		w.runPointerRead(ctx, d, a.newRead("giant_poll", pollOperation{Org: org, Channel: channel}), org, channel, 0)
	})
}

// bulkOperation inserts bulkRecordCount records at random keys below Prefix.
type bulkOperation struct {
	ID     dataset.ID
	Prefix string
}

func (o bulkOperation) executeOperation(ctx context.Context, s *server, response *Response) error {
	return s.commitTransaction(ctx, response, func(tx *ledger.Tx) error {
		for index := range uint64(bulkRecordCount) {
			key := fmt.Sprintf("%s%x/%s", o.Prefix, dataset.HashNumbers(o.ID.Nonce, index), o.ID)
			tx.InsertValue(key, s.data.GenerateValue(key, bulkRecordSize))
		}
		return nil
	})
}

// bulkTenantWorkload is fleet with one org that sends large transactions. Those are the group after the last org.
type bulkTenantWorkload struct{ fleetWorkload }

func (w *bulkTenantWorkload) getShape(o *Options) workloadShape {
	shape := w.fleetWorkload.getShape(o)
	shape.mainOperations, shape.targets = append(shape.mainOperations, "bulk_write"), listLoadedTargets("publish")
	return shape
}

func (w *bulkTenantWorkload) startLoad(ctx context.Context, d *driver) {
	w.fleetWorkload.startLoad(ctx, d)
	d.startArrivals(ctx, fullBulkRate*d.options.Scale*d.options.getLoadShare(), func(ctx context.Context, a arrival) {
		write := bulkOperation{d.newID(a, getNoisyOrg(d), 0), d.getRunPrefix(getNoisyOrg(d), "bulk")}
		d.executeAttempt(ctx, attempt{ID: write.ID, Group: d.data.OrgCount, PartCount: bulkRecordCount}, a.newWrite("bulk_write", write))
	})
}

func (w *bulkTenantWorkload) inspectGroup(ctx context.Context, d *driver, group int, attempts []*attempt, found *findings) error {
	if group < d.data.OrgCount {
		return w.fleetWorkload.inspectGroup(ctx, d, group, attempts, found)
	}
	prefix := d.getRunPrefix(getNoisyOrg(d), "bulk")
	for entry, err := range d.db.ScanEntries(ctx, ledger.Query{Prefix: prefix}) {
		if err != nil {
			return err
		}
		name, idText, _ := strings.Cut(entry.Key[len(prefix):], "/")
		if id, err := dataset.ParseID([]byte(idText)); found.addError(err) && found.addError(d.data.CheckValue(entry.Key, entry.Value, bulkRecordSize)) {
			found.addPart(id, name, uint64(entry.Timestamp))
		}
	}
	return nil
}
