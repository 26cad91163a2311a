package bench

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

// Read rates at scale 1, per second.
const fullPollRate, fullLookupRate, fullListRate, fullHistoryRate = 64000, 8000, 7200, 800

const (
	takenSlugShare, configPollShare, nextPageShare = 0.01, 0.1, 0.1

	// fleetRecordsPerOrg gives every pointer dataset.HistoryDepth versions.
	fleetRecordsPerOrg = 2000
	// publishPartCount counts the slug, config, pointer version and event.
	publishPartCount    = 4
	recentSlugCount     = 1024
	globalWriteInterval = 10 * time.Second
)

// publishRead selects what a publish reads before it writes.
type publishRead int

const (
	readNothing publishRead = iota
	readPointer
	readGlobalRecord
)

// fleetWorkload is the main job and its variants in which a publish reads.
type fleetWorkload struct {
	publishRead                publishRead
	omitsPolls, insertsRelease bool

	orgs         []orgState
	globalRecord watermark
	feedCursors  []string
	// recentSlugs is a ring of the last slugs requested, some of them in flight.
	recentSlugs [recentSlugCount]atomic.Uint64
	slugCount   atomic.Uint64
}

// orgState is what this machine's clients know of an org.
type orgState struct {
	pointers [dataset.ChannelCount]watermark
	commits  commitLog
}

func (w *fleetWorkload) getShape(o *Options) workloadShape {
	shape := workloadShape{
		dataset: getOrgDataset(o, fleetRecordsPerOrg), instanceCount: o.scaleCount(fullInstanceCount),
		mainOperations: []string{"publish"}, targets: w.getTargets(o),
	}
	if o.ReadFactor > 0 {
		shape.mainOperations = append(shape.mainOperations, "poll")
	}
	addFeedTargets(&shape, o)
	return shape
}

func (w *fleetWorkload) getTargets(o *Options) []report.Target {
	limit := report.NewOperationTarget
	publishSuccess := limit("publish", report.MetricSuccessRatio, 0.999)
	switch {
	case w.publishRead != readNothing:
		return []report.Target{limit("publish", report.MetricP99, 900), publishSuccess}
	case o.Zipf >= 0.99 || o.hasKills():
		return []report.Target{limit("publish", report.MetricP99, 500), publishSuccess}
	case o.UsesPeers:
		return append(getPeerTargets(o), publishSuccess, newMemoryTarget())
	}
	targets := []report.Target{
		limit("publish", report.MetricP99, 400), limit("publish", report.MetricP50, 190), limit("publish", report.MetricP999, 700),
		publishSuccess, newMemoryTarget(),
		report.NewMaximumTarget("usd_per_million_commits", 22, func(r *report.Report) float64 { return r.USDPerMillionCommits }),
		report.NewMaximumTarget("first_read p99_ms", 400, func(r *report.Report) float64 { return r.FirstRead.P99 }),
	}
	if o.ReadFactor == 0 {
		return targets
	}
	targets = append(targets,
		limit("poll", report.MetricP50, 70), limit("poll", report.MetricP99, 200), limit("lookup", report.MetricP99, 350),
		limit("list", report.MetricP99, 250), limit("list", report.MetricGets, 5),
		limit("list_next_page", report.MetricP99, 250), limit("list_next_page", report.MetricGets, 5),
		limit("history", report.MetricP99, 250))
	for _, name := range []string{"poll", "lookup", "list", "history"} {
		targets = append(targets, limit(name, report.MetricSuccessRatio, 0.999))
	}
	return targets
}

func getPeerTargets(o *Options) (targets []report.Target) {
	limit := report.NewOperationTarget
	if o.ReadFactor > 0 {
		targets = append(targets, report.NewMaximumTarget("usd_per_month", 80_000, func(r *report.Report) float64 { return r.USDPerMonth }))
	}
	pollLimit, lookupLimit, listLimit := 140.0, 250.0, 170.0
	if o.MachineCount > 1 {
		pollLimit, lookupLimit, listLimit = 150, 280, 190
		targets = append(targets, limit("publish", report.MetricP99, 320), limit("publish", report.MetricP999, 600),
			report.NewMaximumTarget("instance_cpu_us_per_operation", 1200, func(r *report.Report) float64 { return r.CPUMicroseconds }))
	} else {
		targets = append(targets, limit("publish", report.MetricP50, 165), limit("publish", report.MetricP99, 280), limit("publish", report.MetricP999, 400))
	}
	if o.ReadFactor == 0 {
		return targets
	}
	return append(targets,
		limit("poll", report.MetricP99, pollLimit), limit("lookup", report.MetricP99, lookupLimit), limit("list", report.MetricP99, listLimit), limit("history", report.MetricP99, 240))
}

func (w *fleetWorkload) prepareData(ctx context.Context, d *driver) (err error) {
	w.orgs = make([]orgState, d.data.OrgCount)
	w.feedCursors, err = d.divideFeed(ctx)
	return err
}

func (w *fleetWorkload) startLoad(ctx context.Context, d *driver) {
	o := d.options
	// start draws the org and the channel of each arrival.
	start := func(rate float64, run func(ctx context.Context, d *driver, a arrival, org, channel int)) {
		d.startArrivals(ctx, rate*o.Scale*o.getLoadShare(), func(ctx context.Context, a arrival) {
			org := d.popularity.DrawRank(a.random)
			a.orgRank = org + 1
			run(ctx, d, a, org, a.random.IntN(dataset.ChannelCount))
		})
	}
	start(fullPublishRate, func(ctx context.Context, d *driver, a arrival, org, channel int) {
		w.runPublish(ctx, d, a, publishOperation{Org: org, Channel: channel, Slug: w.drawSlug(d, a)})
	})
	if !w.omitsPolls {
		start(fullPollRate*o.ReadFactor, func(ctx context.Context, d *driver, a arrival, org, channel int) {
			w.runPointerRead(ctx, d, a.newRead("poll", pollOperation{org, channel, a.random.Float64() < configPollShare, o.MaxStaleness}), org, channel, o.MaxStaleness)
		})
	}
	start(fullLookupRate*o.ReadFactor, func(ctx context.Context, d *driver, a arrival, org, channel int) {
		w.runPointerRead(ctx, d, a.newRead("lookup", lookupOperation{org, a.random.IntN(dataset.IdentityCount), channel}), org, channel, 0)
	})
	start(fullListRate*o.ReadFactor, w.runList)
	start(fullHistoryRate*o.ReadFactor, w.runHistory)
	if o.MachineIndex != 0 {
		return
	}
	if len(w.feedCursors) > 0 {
		d.tasks.Go(func() { d.runConsumerGroup(ctx, w.feedCursors) })
	}
	if w.publishRead == readGlobalRecord {
		d.startTicker(ctx, 0, globalWriteInterval, func(ctx context.Context, a arrival) {
			write := putOperation{Key: dataset.GlobalKey, Value: d.data.GenerateValue(a.time.String(), dataset.RecordSize)}
			w.globalRecord.raiseTo(d.executeCall(ctx, a.newWrite("shared_write", write)).CommitTimestamp)
		})
	}
	if o.KillCommitAt > 0 {
		d.startTicker(ctx, o.KillCommitAt, 0, func(ctx context.Context, a arrival) {
			d.pool.killSlot(a.slotIndex, func(m *member) bool {
				m.isExitExpected.Store(true)
				d.reportStep("Killing instance %d between the prewrites and the commit point of a publish", a.slotIndex)
				w.runPublish(ctx, d, a, publishOperation{Slug: d.drawUnique(a), ShouldCrash: true})
				return true
			})
		})
	}
}

// drawSlug returns a new slug, or with takenSlugShare a loaded or a recently
// requested one. The latter makes some publishes race for their slug.
func (w *fleetWorkload) drawSlug(d *driver, a arrival) uint64 {
	if a.random.Float64() < takenSlugShare {
		if loadedCount := d.data.GetSlugCount(); loadedCount > 0 && a.random.IntN(2) == 0 {
			return d.data.GetLoadedSlug(a.random.IntN(loadedCount))
		}
		if slug := w.recentSlugs[a.random.Uint64N(min(w.slugCount.Load()+1, recentSlugCount))].Load(); slug != 0 {
			return slug
		}
	}
	slug := d.drawUnique(a)
	w.recentSlugs[(w.slugCount.Add(1)-1)%recentSlugCount].Store(slug)
	return slug
}

func (w *fleetWorkload) runPublish(ctx context.Context, d *driver, a arrival, publish publishOperation) {
	w.runNamedPublish(ctx, d, a, "publish", publish)
}

func (w *fleetWorkload) runNamedPublish(ctx context.Context, d *driver, a arrival, name string, publish publishOperation) {
	org, partCount := &w.orgs[publish.Org], publishPartCount
	if publish.ID = d.newID(a, publish.Org, publish.Channel); w.insertsRelease {
		publish.ReleaseEpoch, partCount = d.epoch, partCount+1
	}
	var minimum uint64
	switch w.publishRead {
	case readPointer:
		publish.ReadKey, minimum = dataset.GetPointerKey(publish.Org, publish.Channel), org.pointers[publish.Channel].Load()
	case readGlobalRecord:
		publish.ReadKey, minimum = dataset.GlobalKey, w.globalRecord.Load()
	case readNothing:
	}
	c := a.newWrite(name, publish)
	c.expectedClass = classKeyExists
	response := d.executeAttempt(ctx, attempt{
		ID: publish.ID, Group: publish.Org, PartCount: partCount, Channel: publish.Channel, Slug: publish.Slug,
	}, c)
	if response.ErrorClass != "" {
		return
	}
	org.pointers[publish.Channel].raiseTo(response.CommitTimestamp)
	org.commits.addCommit(acknowledgedCommit{timestamp: response.CommitTimestamp, channel: publish.Channel, acknowledgedAt: time.Now()})
	if err := checkFreshness(response.ReadTimestamp, minimum); err != nil {
		d.recorder.RecordViolation("publish %s, key %q: %v", publish.ID, publish.ReadKey, err)
	}
}

// runPointerRead executes a call that reads the pointer of a channel.
func (w *fleetWorkload) runPointerRead(ctx context.Context, d *driver, c call, org, channel int, maxStaleness time.Duration) {
	known := &w.orgs[org].pointers[channel]
	minimum := known.Load()
	if maxStaleness > 0 {
		minimum = w.orgs[org].commits.getLastTimestamp(channel, time.Now().Add(-maxStaleness))
	}
	response := d.executeCall(ctx, c)
	if response.ErrorClass != "" {
		return
	}
	if err := checkFreshness(response.ReadTimestamp, minimum); err != nil {
		d.recorder.RecordViolation("%s of org=%d channel=%d: %v", c.name, org, channel, err)
	}
	known.raiseTo(response.ReadTimestamp)
	if response.Version.Time >= d.epoch {
		d.attempts.markRead(response.Version)
	}
}

func (w *fleetWorkload) runList(ctx context.Context, d *driver, a arrival, org, _ int) {
	nextPageName := ""
	if a.random.Float64() < nextPageShare {
		nextPageName = "list_next_page"
	}
	if a.random.IntN(2) == 0 {
		page := eventPageOperation{Org: org, Limit: fleetPageSize, IsReverse: true}
		d.listNewestEvents(ctx, a, "list", nextPageName, page, &w.orgs[org].commits)
		return
	}
	response := d.executeCall(ctx, a.newRead("list", memberPageOperation{Org: org}))
	if nextPageName != "" && response.ErrorClass == "" && response.Cursor != "" {
		d.executeCall(ctx, d.newFollowUp(a).newRead(nextPageName, memberPageOperation{Org: org, First: fleetPageSize, Cursor: response.Cursor}))
	}
}

func (w *fleetWorkload) runHistory(ctx context.Context, d *driver, a arrival, org, channel int) {
	commits := w.orgs[org].commits.getCommits()
	response := d.executeCall(ctx, a.newRead("history", historyOperation{org, channel}))
	if response.ErrorClass != "" {
		return
	}
	if err := checkCompleteness(response.Timestamps, historyPageSize, commits, channel); err != nil {
		d.recorder.RecordViolation("history of org=%d channel=%d: %v", org, channel, err)
	}
}
