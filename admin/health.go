package admin

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// healthInterval is the time between two reads of ReportHealth.
const healthInterval = time.Minute

// Health is the result of [GetHealth].
type Health struct {
	// LastBackupTime is the start of the last call of BackUpDatabase that succeeded, or zero. That backup has every earlier commit.
	LastBackupTime     time.Time `json:"last_backup_time,omitzero"`
	UnfinishedJobCount int       `json:"unfinished_job_count"`
	// OldestJobProgressTime is the earliest UpdateTimestamp of the unfinished jobs, or zero.
	OldestJobProgressTime time.Time `json:"oldest_job_progress_time,omitzero"`
}

// openBackupTime returns the object that has Health.LastBackupTime, in microseconds, as its only item.
func openBackupTime(e *engine.Engine) storeio.ListObject[int64] {
	partitions := e.GetResolver().Partitions
	return storeio.ListObject[int64]{
		Client: partitions.Store, Name: partitions.Directory.Names.GetLastBackupName(), Kind: codec.KindSchedule,
		PutItem: (*codec.Encoder).PutInt, GetItem: (*codec.Decoder).GetInt,
	}
}

// recordBackupTime follows a complete backup, which its failure does not undo. It replaces a later time too, because that may be from a wrong clock.
func recordBackupTime(ctx context.Context, e *engine.Engine, startedAt time.Time) {
	ctx, cancel := context.WithTimeout(ctx, e.GetResolver().Settings.OperationTimeout)
	defer cancel()
	_, err := openBackupTime(e).UpdateItems(ctx, func([]int64) []int64 { return []int64{startedAt.UnixMicro()} })
	e.GetResolver().Telemetry.ReportFailure(ctx, "record backup time", err)
}

// GetHealth reads the state of the backups and jobs of all processes.
func GetHealth(ctx context.Context, db *ledger.DB) (health Health, err error) {
	e := engine.UnwrapHandle(db)
	err = e.RunOperation(ctx, "get_health", func(ctx context.Context) error {
		times, err := openBackupTime(e).ReadItems(ctx)
		if len(times) > 0 {
			health.LastBackupTime = time.UnixMicro(slices.Max(times)).UTC()
		}
		return err
	})
	if err != nil {
		return Health{}, err
	}
	for job, err := range ListJobs(ctx, db, ListJobsOptions{}) {
		if err != nil {
			return Health{}, err
		}
		if health.UnfinishedJobCount++; health.UnfinishedJobCount == 1 || job.UpdateTimestamp.GetTime().Before(health.OldestJobProgressTime) {
			health.OldestJobProgressTime = job.UpdateTimestamp.GetTime()
		}
	}
	return health, nil
}

// ReportHealth calls GetHealth every minute, and reports the gauges ledger.backup.age, ledger.jobs.unfinished, ledger.jobs.idle_time and
// ledger.health.age to the MeterProvider of db. One instance suffices. It logs errors, and returns when ctx ends or db is closed.
func ReportHealth(ctx context.Context, db *ledger.DB) {
	resolver := engine.UnwrapHandle(db).GetResolver()
	var readAt atomic.Pointer[time.Time]
	readAt.Store(new(time.Now()))
	defer resolver.Telemetry.ObserveGauge(telemetry.HealthReportAge, "", func() float64 { return time.Since(*readAt.Load()).Seconds() })()
	stopGauges := func() {}
	defer func() { stopGauges() }()
	for ctx.Err() == nil && !resolver.Tasks.IsDraining() {
		readContext, cancel := context.WithTimeout(ctx, healthInterval)
		health, err := GetHealth(readContext, db)
		if cancel(); err == nil {
			stopPrevious := stopGauges
			stopGauges = observeHealth(resolver.Telemetry, resolver.Settings.GetWallTime, health)
			stopPrevious()
			readAt.Store(new(time.Now()))
		}
		resolver.Telemetry.ReportFailure(ctx, "read health", err)
		_ = background.SleepUnless(ctx, healthInterval, resolver.Tasks.GetDraining()) // The loop checks both.
	}
}

func observeHealth(recorder *telemetry.Recorder, getTime func() time.Time, health Health) (stop func()) {
	// Without a backup, the age is that of the Unix epoch, which exceeds any threshold.
	backupTime := cmp.Or(health.LastBackupTime, time.Unix(0, 0))
	stopBackupAge := recorder.ObserveGauge(telemetry.BackupAge, "", func() float64 { return getTime().Sub(backupTime).Seconds() })
	stopJobCount := recorder.ObserveGauge(telemetry.UnfinishedJobs, "", func() float64 { return float64(health.UnfinishedJobCount) })
	stopIdleTime := recorder.ObserveGauge(telemetry.JobIdleTime, "", func() float64 {
		now := getTime()
		return now.Sub(cmp.Or(health.OldestJobProgressTime, now)).Seconds()
	})
	return func() {
		stopBackupAge()
		stopJobCount()
		stopIdleTime()
	}
}
