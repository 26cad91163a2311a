package handoff

import (
	"context"
	"sync"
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
	isClosed bool
}

// worker has a signal while it is idle. Workers.mutex guards job and hasJob.
type worker[Job any] struct {
	signal *Signal
	job    Job
	hasJob bool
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
	if w.isClosed {
		go w.runJob(job)
		return
	} else if last < 0 {
		w.startWorker(&worker[Job]{job: job, hasJob: true})
		return
	}
	next := w.idle[last]
	w.idle, next.job, next.hasJob = w.idle[:last], job, true
	next.signal.HandOff()
}

func (w *Workers[Job]) startWorker(self *worker[Job]) {
	w.goroutines.Go(func() {
		for self.hasJob {
			w.runJob(self.job)
			*self = worker[Job]{}
			w.waitForJob(self)
		}
	})
}

// waitForJob leaves self without a job if its goroutine should end.
func (w *Workers[Job]) waitForJob(self *worker[Job]) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed || len(w.idle) >= maxIdleWorkerCount {
		return
	}
	self.signal = w.pool.TakeSignal()
	defer self.signal.ReleaseSignal()
	for w.idle = append(w.idle, self); !self.hasJob && !w.isClosed; w.mutex.Lock() {
		w.mutex.Unlock()
		self.signal.WaitForSignal(context.Background())
	}
}

// Close waits for the running jobs, and ends every goroutine.
func (w *Workers[Job]) Close() {
	w.mutex.Lock()
	for _, idle := range w.idle {
		idle.signal.WakeWaiter()
	}
	w.idle, w.isClosed = nil, true
	w.mutex.Unlock()
	w.goroutines.Wait()
}
