package tasks_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/jobs/tasks"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

var (
	taskCount    = flag.Int("tasks.count", 128, "count of tasks in TestProcessesShareTasksEvenly")
	processCount = flag.Int("tasks.processes", 8, "count of processes in TestProcessesShareTasksEvenly")
)

const parallelism = 4

func runProcess(ctx context.Context, store objectstore.Store, count int, run tasks.TaskFunc) error {
	return storeio.UseClient(ctx, store, []func(*config.Config){}, func(client *storeio.Client) error {
		return tasks.Tasks{Client: client, Prefix: "tasks/", Count: count}.RunTasks(ctx, parallelism, run, nil)
	})
}

// A task outlasts the timeout of its claim.
func TestProcessesShareTasksEvenly(t *testing.T) {
	const taskDuration = time.Minute
	synctest.Test(t, func(t *testing.T) {
		var runCount atomic.Int64
		var processes sync.WaitGroup
		store, startedAt := memstore.NewStore(), time.Now()
		for index := range *processCount {
			connection := faultstore.NewStore(store, faultstore.GetStandardProfile(), uint64(index))
			defer connection.Close()
			processes.Go(func() {
				err := runProcess(t.Context(), connection, *taskCount, func(context.Context, int) ([]byte, error) {
					time.Sleep(taskDuration)
					return fmt.Append(nil, runCount.Add(1)), nil
				})
				if count := runCount.Load(); err != nil || count != int64(*taskCount) {
					t.Errorf("runCount=%d err=%v, expected %d", count, err, *taskCount)
				}
			})
		}
		processes.Wait()
		duration, idealDuration := time.Since(startedAt), taskDuration*time.Duration(*taskCount / *processCount / parallelism)
		if t.Logf("duration=%v idealDuration=%v", duration, idealDuration); duration > idealDuration+idealDuration/5 {
			t.Errorf("expected that no process runs more tasks than another")
		}
	})
}

func TestTaskOfPausedProcessIsTakenOverAndKeepsItsFirstResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, results := memstore.NewStore(), make(chan error, 1)
		paused := &pausingStore{Store: store, resumed: make(chan struct{})}
		go func() {
			results <- runProcess(t.Context(), paused, 1, func(context.Context, int) ([]byte, error) {
				paused.isPaused.Store(true)
				return []byte("late"), nil
			})
		}()
		synctest.Wait()
		err := runProcess(t.Context(), store, 1, func(context.Context, int) ([]byte, error) { return []byte("first"), nil })
		close(paused.resumed)
		err = errors.Join(err, <-results)
		result, getErr := store.GetObject(t.Context(), "tasks/results/000000", objectstore.NoETag)
		if err = errors.Join(err, getErr); err != nil || !strings.Contains(string(result.Body), "first") {
			t.Errorf("result=%q err=%v, expected \"first\"", result.Body, err)
		}
	})
}

// pausingStore delays the PUTs that follow isPaused until resumed is closed.
type pausingStore struct {
	objectstore.Store
	isPaused atomic.Bool
	resumed  chan struct{}
}

func (s *pausingStore) PutObject(ctx context.Context, name string, body []byte, eTag objectstore.ETag) (objectstore.ETag, error) {
	if s.isPaused.Load() {
		<-s.resumed
	}
	return s.Store.PutObject(context.WithoutCancel(ctx), name, body, eTag)
}

func TestCanceledProcessReleasesItsClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second)
		defer cancel()
		store := memstore.NewStore()
		firstErr := runProcess(ctx, store, 1, func(ctx context.Context, _ int) ([]byte, error) { return nil, background.SleepFor(ctx, time.Hour) })
		startedAt := time.Now()
		err := runProcess(t.Context(), store, 1, func(context.Context, int) ([]byte, error) { return nil, nil })
		if delay := time.Since(startedAt); !errors.Is(firstErr, context.DeadlineExceeded) || err != nil || delay > time.Second {
			t.Errorf("firstErr=%v err=%v delay=%v, expected a timeout and then an immediate success", firstErr, err, delay)
		}
	})
}
