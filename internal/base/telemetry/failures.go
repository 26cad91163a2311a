package telemetry

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

// failureLogInterval is the minimum time between two log records of one kind of task.
const failureLogInterval = 10 * time.Second

// failureLog limits the rate of log records: during an outage every task fails.
type failureLog struct {
	logger *slog.Logger

	mutex sync.Mutex
	tasks map[string]taskFailures
}

type taskFailures struct {
	loggedAt time.Time
	// count is of the failures since loggedAt.
	count int
}

// ReportFailure counts and logs the error of background work, which no caller receives.
// task is a constant. It ignores nil, and the cancellation of work that is no longer needed.
func (r *Recorder) ReportFailure(ctx context.Context, task string, err error, attributes ...slog.Attr) {
	if err == nil || errors.Is(err, context.Canceled) || errors.Is(err, failure.ErrClosed) {
		return
	}
	r.CountEvent(BackgroundFailed)
	r.logFailure(ctx, "ledger: background task failed", task, err, attributes)
}

// ReportStoreFailure logs the error of a store request that is still being repeated. Its caller may not return for minutes.
func (r *Recorder) ReportStoreFailure(ctx context.Context, err error) {
	r.logFailure(ctx, "ledger: a store request keeps failing", "store request", err, nil)
}

func (r *Recorder) logFailure(ctx context.Context, message, task string, err error, attributes []slog.Attr) {
	if count := r.failures.addFailure(task); count > 0 {
		r.failures.logger.LogAttrs(ctx, slog.LevelWarn, message,
			append([]slog.Attr{slog.String("task", task), slog.Int("count", count), slog.String("error", failure.FormatForLog(err))}, attributes...)...)
	}
}

// addFailure returns the count of failures to log, or 0 if no record is due.
func (l *failureLog) addFailure(task string) (count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.tasks[task]
	if state.count++; state.loggedAt.IsZero() || time.Since(state.loggedAt) >= failureLogInterval {
		count, state = state.count, taskFailures{loggedAt: time.Now()}
	}
	l.tasks[task] = state
	return count
}
