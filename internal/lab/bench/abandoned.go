package bench

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

const (
	abandonedShare    = 0.01
	abandonedOrgCount = 30
	// Abandoned commits write the settings below abandonedSettingCount, of which
	// most do not exist yet. Clean reads use as many above it.
	abandonedSettingCount = 256
	// probeShare of the abandoned commits are read, and as many are overwritten.
	// The others are left to the library, because a probe helps to clear them.
	probeShare        = 0.25
	abandonedValue    = `{"abandoned":true}`
	backlogInterval   = 5 * time.Second
	valueIntentCount  = "unresolved_intents"
	valueAbandonedAge = "oldest_abandoned_intent_s"
	// maxAbandonedAge bounds the backlog, because commits are abandoned at a constant rate.
	maxAbandonedAge = 10 * time.Second
)

// abandonOperation writes abandonedValue to Keys and appends it to AppendPrefix,
// if that is set. It stops after the prewrites, as a killed writer does.
type abandonOperation struct {
	Keys         []string
	AppendPrefix string
}

func (o abandonOperation) executeOperation(ctx context.Context, s *server, _ *Response) (err error) {
	db := s.db
	if o.AppendPrefix != "" {
		// With a colocated status, the only partition would get no intents.
		if db, err = s.openDatabase(ctx, ledger.WithStatusPlacement(ledger.DedicatedStatus), ledger.WithoutCombinerRole()); err != nil {
			return err
		}
		defer func() { go closeDatabase(ctx, db) }()
	}
	ctx = context.WithValue(ctx, beforeFlipKey{}, func() error { return errAbandoned })
	_, err = db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		for _, key := range o.Keys {
			tx.PutValue(key, []byte(abandonedValue))
		}
		if o.AppendPrefix != "" {
			tx.AppendValue(o.AppendPrefix, []byte(abandonedValue))
		}
		return nil
	})
	if err == nil {
		return newWrongAnswerError("a transaction committed although BeforeFlip failed")
	}
	return err
}

// settingReadOperation reads a setting, which must not have abandonedValue.
type settingReadOperation struct{ Org, Index int }

func (o settingReadOperation) executeOperation(ctx context.Context, s *server, _ *Response) error {
	key := dataset.GetSettingKey(o.Org, o.Index)
	value, err := s.db.GetValue(ctx, key)
	switch {
	case errors.Is(err, ledger.ErrNotFound) && (o.Index >= dataset.SettingCount || s.data.IsEmpty):
		return nil
	case err != nil:
		return err
	}
	return markWrongAnswer(s.data.CheckValue(key, value, dataset.RecordSize))
}

// abandonedWorkload is the main job beside commits whose writers die.
type abandonedWorkload struct{ fleetWorkload }

func (w *abandonedWorkload) getShape(o *Options) workloadShape {
	shape := w.fleetWorkload.getShape(o)
	shape.targets = []report.Target{
		report.NewOperationTarget("publish", report.MetricP99, 500),
		report.NewOperationTarget("intent_write", report.MetricP99, 2000),
		{Name: "intent_read extra round trips", Limit: 1, GetValue: func(r *report.Report) (float64, bool) {
			probe, exists := r.Operations["intent_read"]
			return probe.RoundTripsPerOperation - r.Operations["clean_read"].RoundTripsPerOperation, exists
		}},
		{Name: valueAbandonedAge, Limit: maxAbandonedAge.Seconds(), GetValue: func(r *report.Report) (maxAge float64, isMeasured bool) {
			for _, point := range r.Timeline {
				age, exists := point.Values[valueAbandonedAge]
				maxAge, isMeasured = max(maxAge, age), isMeasured || exists
			}
			return maxAge, isMeasured
		}},
	}
	return shape
}

// flatGrowthLimit is the growth over a run up to which a figure counts as flat.
const flatGrowthLimit = 1.25

func (w *abandonedWorkload) startLoad(ctx context.Context, d *driver) {
	w.fleetWorkload.startLoad(ctx, d)
	d.startArrivals(ctx, abandonedShare*fullPublishRate*d.options.Scale, func(ctx context.Context, a arrival) {
		runAbandonedCommit(ctx, d, a)
	})
	if d.options.MachineIndex == d.options.MachineCount-1 {
		d.tasks.Go(func() { recordBacklog(ctx, d) })
	}
}

func runAbandonedCommit(ctx context.Context, d *driver, a arrival) {
	var settings []settingReadOperation
	var keys []string
	for len(settings) < min(abandonedOrgCount, d.data.OrgCount) {
		org := d.popularity.DrawRank(a.random)
		if !slices.ContainsFunc(settings, func(setting settingReadOperation) bool { return setting.Org == org }) {
			setting := settingReadOperation{Org: org, Index: a.random.IntN(abandonedSettingCount)}
			settings, keys = append(settings, setting), append(keys, dataset.GetSettingKey(org, setting.Index))
		}
	}
	c := a.newWrite("abandon", abandonOperation{Keys: keys})
	c.expectedClass = classAbandoned
	if d.executeCall(ctx, c).ErrorClass != classAbandoned {
		return
	}
	index := a.random.IntN(len(keys))
	switch sample := a.random.Float64(); {
	case sample < probeShare:
		clean := settingReadOperation{Org: settings[index].Org, Index: abandonedSettingCount + settings[index].Index}
		d.executeCall(ctx, d.newFollowUp(a).newRead("intent_read", settings[index]))
		d.executeCall(ctx, d.newFollowUp(a).newRead("clean_read", clean))
	case sample < 2*probeShare:
		write := putOperation{Key: keys[index], Value: d.data.GenerateValue(keys[index], dataset.RecordSize)}
		d.executeCall(ctx, d.newFollowUp(a).newWrite("intent_write", write))
	}
}

// recordBacklog adds the number of unresolved intents to the timeline.
func recordBacklog(ctx context.Context, d *driver) {
	ctx, cancel := context.WithDeadline(ctx, d.endTime)
	defer cancel()
	for next := d.startTime; sleepFor(ctx, time.Until(next)); {
		offset := time.Since(d.startTime)
		next = time.Now().Add(min(backlogInterval, d.options.getWindowDuration()/4))
		// A failed inspection leaves a gap in the timeline.
		if inspection, err := admin.InspectDatabase(ctx, d.db); err == nil {
			d.recorder.AddTimelineValue(offset, valueIntentCount, float64(len(inspection.Intents)))
			d.recorder.AddTimelineValue(offset, valueAbandonedAge, getMaxAbandonedAge(inspection.Intents).Seconds())
		}
	}
}

// getMaxAbandonedAge skips the committed inserts that wait for a batch. Their count is bounded too, but takes minutes to reach its level.
func getMaxAbandonedAge(intents []admin.IntentInfo) (age time.Duration) {
	for _, intent := range intents {
		if strings.Contains(intent.Key, strings.TrimPrefix(dataset.GetSettingPrefix(0), dataset.GetOrgPrefix(0))) {
			age = max(age, intent.Age)
		}
	}
	return age
}

// inspectGroup also checks that no abandoned write became a setting of org.
func (w *abandonedWorkload) inspectGroup(ctx context.Context, d *driver, org int, attempts []*attempt, found *findings) error {
	for entry, err := range d.db.ScanEntries(ctx, ledger.Query{Prefix: dataset.GetSettingPrefix(org)}) {
		if err != nil {
			return err
		}
		found.addError(d.data.CheckValue(entry.Key, entry.Value, dataset.RecordSize))
	}
	return w.fleetWorkload.inspectGroup(ctx, d, org, attempts, found)
}
