package handoff

import (
	"context"
	"sync"
	"sync/atomic"
)

// maxIdleWorkerCount bounds the goroutines that keep their grown stack for a later job.
const maxIdleWorkerCount = 32

// Workers runs each job at once, in the goroutine that became idle last or in a new one.
type Workers[Job any] struct {
	pool       *Pool
	runJob     func(Job)
	goroutines sync.WaitGroup

	mutex    sync.Mutex
	idle     []*worker[Job]
	isClosed atomic.Bool
}

// worker keeps its signal until its goroutine ends. job is set before hasJob.
type worker[Job any] struct {
	signal *Signal
	job    Job
	hasJob atomic.Bool
}

// NewWorkers returns Workers whose idle goroutines take their signals from pool.
func NewWorkers[Job any](pool *Pool, runJob func(Job)) *Workers[Job] {
	return &Workers[Job]{pool: pool, runJob: runJob}
}

// StartJob is for a caller that blocks next. Close does not wait for a job that starts after it.
func (w *Workers[Job]) StartJob(job Job) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	last := len(w.idle) - 1
	if w.isClosed.Load() {
		go w.runJob(job)
		return
	} else if last < 0 {
		w.startWorker(job)
		return
	}
	next := w.idle[last]
	signal := next.signal
	w.idle, next.job = w.idle[:last], job
	next.hasJob.Store(true)
	signal.HandOff()
}

func (w *Workers[Job]) startWorker(job Job) {
	self := &worker[Job]{job: job}
	w.goroutines.Go(func() {
		for hasJob := true; hasJob; hasJob = w.waitForJob(self) {
			w.runJob(self.job)
			var noJob Job
			self.job = noJob
		}
		self.signal.ReleaseSignal()
	})
}

// waitForJob returns false if the goroutine of self should end.
func (w *Workers[Job]) waitForJob(self *worker[Job]) bool {
	if self.signal == nil || self.signal.event == nil {
		self.signal = w.pool.TakeSignal()
	}
	w.mutex.Lock()
	mayWait := !w.isClosed.Load() && len(w.idle) < maxIdleWorkerCount
	if mayWait {
		w.idle = append(w.idle, self)
	}
	w.mutex.Unlock()
	for mayWait && !self.hasJob.Load() && !w.isClosed.Load() {
		self.signal.WaitForSignal(context.Background())
	}
	return self.hasJob.Swap(false)
}

// Close waits for the running jobs, and ends every goroutine.
func (w *Workers[Job]) Close() {
	w.mutex.Lock()
	w.isClosed.Store(true)
	for _, idle := range w.idle {
		idle.signal.WakeWaiter()
	}
	w.idle = nil
	w.mutex.Unlock()
	w.goroutines.Wait()
}
