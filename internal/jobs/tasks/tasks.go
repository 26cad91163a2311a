// Package tasks divides the work of a job among processes, through claims and results in a store.
// It needs no database, no job ID and no finalized upgrade, so backups use it as well as loads and restores.
package tasks

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const (
	// A process takes over a task whose claim it has seen unchanged for claimTimeout.
	claimTimeout         = 20 * time.Second
	claimRenewalInterval = claimTimeout / 4
	minPollInterval      = 50 * time.Millisecond
	maxPollInterval      = 2 * time.Second
)

// Tasks is work that any number of processes share through a store. A task is finished once its result object
// exists, and the first result stays. Claims only avoid repeated work: a task may still run twice, even at once.
type Tasks struct {
	Client *storeio.Client
	// Prefix starts the names of the claims and results.
	Prefix string
	Count  int
	// ResultVersion, if set, is the envelope version of the results, so that earlier versions refuse them.
	ResultVersion int
}

// TaskFunc performs one task, and returns its result.
type TaskFunc func(ctx context.Context, index int) ([]byte, error)

func (t Tasks) getClaimName(index int) string { return fmt.Sprintf("%sclaims/%06d", t.Prefix, index) }

func (t Tasks) getResultName(index int) string { return fmt.Sprintf("%sresults/%06d", t.Prefix, index) }

func sealContent(content []byte) []byte { return codec.SealEnvelope(codec.KindTask, content) }

// LoadResult passes the result of a finished task to decode. It returns the argument of ReplaceResult.
func (t Tasks) LoadResult(ctx context.Context, index int, decode func([]byte) error) (objectstore.ETag, error) {
	object, err := t.Client.GetRequiredObject(ctx, t.getResultName(index))
	if err != nil {
		return objectstore.NoETag, err
	}
	return object.ETag, codec.DecodeObject(t.getResultName(index), codec.KindTask, object.Body, func(d *codec.Decoder) {
		result := make([]byte, d.GetRemainingSize())
		d.GetFixed(result)
		if err := decode(result); err != nil {
			d.RecordError(err.Error())
		}
	})
}

// StoreResult finishes a task, unless that has a result.
func (t Tasks) StoreResult(ctx context.Context, index int, result []byte) error {
	return t.Client.CreateObject(ctx, t.getResultName(index), codec.Envelope{Kind: codec.KindTask, Version: t.ResultVersion}.SealPayload(result))
}

// ReplaceResult does nothing if another process has replaced the result since it had eTag.
func (t Tasks) ReplaceResult(ctx context.Context, index int, eTag objectstore.ETag, result []byte) error {
	_, _, err := t.Client.SwapObject(ctx, storeio.Swap{Name: t.getResultName(index), Body: sealContent(result), ExpectedETag: eTag})
	return err
}

// RunTasks returns when all tasks are finished. It performs up to parallelism at once. onProgress, if set, receives the count of finished tasks.
func (t Tasks) RunTasks(ctx context.Context, parallelism int, run TaskFunc, onProgress func(finishedCount int)) error {
	group, ctx := errgroup.WithContext(ctx)
	s := &scheduler{Tasks: t, run: run, onProgress: onProgress, group: group, slots: make(chan struct{}, parallelism), finished: make(chan struct{}, 1), states: make([]taskState, t.Count)}
	group.Go(func() error { return s.scheduleTasks(ctx) })
	return group.Wait()
}

// scheduler is one process's share of Tasks.
type scheduler struct {
	Tasks
	run        TaskFunc
	onProgress func(int)
	group      *errgroup.Group
	// slots has an element for each running task, and finished one after a task has ended.
	slots, finished chan struct{}
	states          []taskState
	finishedCount   atomic.Int64
	// hasLostClaim means that the last listing is outdated.
	hasLostClaim atomic.Bool
}

type taskState struct {
	// The claim has had eTag since seenAt.
	eTag   objectstore.ETag
	seenAt time.Time
	// isOwn means that this process is claiming the task, runs it or has finished it.
	isOwn atomic.Bool
}

func (s *scheduler) scheduleTasks(ctx context.Context) error {
	for idleSince := time.Now(); ; {
		available, isComplete, err := s.listAvailableTasks(ctx)
		if s.reportProgress(); err != nil || isComplete {
			return err
		}
		if len(available) > 0 {
			err, idleSince = s.startTasks(ctx, available), time.Now()
		} else {
			// Polling adds at most an eighth to the wait for other processes.
			err = background.SleepUnless(ctx, min(max(time.Since(idleSince)/8, minPollInterval), maxPollInterval), s.finished)
		}
		if err != nil {
			return err
		}
	}
}

func (s *scheduler) reportProgress() {
	if s.onProgress != nil {
		s.onProgress(min(int(s.finishedCount.Load()), s.Count))
	}
}

// listAvailableTasks returns the tasks that nobody works on. Their order is random, so that processes seldom race for one.
func (s *scheduler) listAvailableTasks(ctx context.Context) (available []int, isComplete bool, err error) {
	s.hasLostClaim.Store(false)
	objects, finishedCount := map[string]objectstore.ObjectInfo{}, 0
	if err := s.Client.VisitObjects(ctx, s.Prefix, func(object objectstore.ObjectInfo) { objects[object.Name] = object }); err != nil {
		return nil, false, err
	}
	for _, index := range rand.New(rand.NewPCG(s.Client.Settings.GetRandom(), 0)).Perm(s.Count) {
		state, claim := &s.states[index], objects[s.getClaimName(index)]
		if claim.ETag != state.eTag {
			state.eTag, state.seenAt = claim.ETag, time.Now()
		}
		if _, isFinished := objects[s.getResultName(index)]; isFinished {
			finishedCount++
		} else if !state.isOwn.Load() && (claim.Size == 0 || time.Since(state.seenAt) >= claimTimeout) {
			available = append(available, index)
		}
	}
	s.finishedCount.Store(int64(finishedCount))
	return available, finishedCount == s.Count, nil
}

func (s *scheduler) startTasks(ctx context.Context, available []int) error {
	for _, index := range available {
		select {
		case s.slots <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		if s.reportProgress(); s.hasLostClaim.Load() {
			<-s.slots
			return nil
		}
		eTag := s.states[index].eTag
		s.states[index].isOwn.Store(true)
		s.group.Go(func() error {
			defer s.releaseSlot()
			return s.runTask(ctx, index, eTag)
		})
	}
	return nil
}

func (s *scheduler) releaseSlot() {
	<-s.slots
	background.NotifyChannel(s.finished)
}

// runTask does nothing if the claim no longer has eTag.
func (s *scheduler) runTask(ctx context.Context, index int, eTag objectstore.ETag) error {
	c := &claim{s.Client, s.getClaimName(index), eTag}
	if err := c.renewClaim(ctx); errors.Is(err, errClaimLost) {
		s.states[index].isOwn.Store(false)
		s.hasLostClaim.Store(true)
		return nil
	} else if err != nil {
		return err
	}
	var renewalErr error
	stopRenewal := background.StartPeriodic(ctx, claimRenewalInterval, func() bool {
		renewalErr = c.renewClaim(ctx)
		return renewalErr == nil
	})
	result, err := s.run(ctx, index)
	if err == nil {
		err = s.StoreResult(ctx, index, result)
	}
	if err == nil {
		s.finishedCount.Add(1)
	}
	if stopRenewal(); err != nil && !errors.Is(renewalErr, errClaimLost) {
		c.releaseClaim(ctx)
	}
	return err
}

// claim is an object that changes while a process works on its task. An empty one is free.
type claim struct {
	client *storeio.Client
	name   string
	eTag   objectstore.ETag
}

var errClaimLost = errors.New("another process has claimed the task")

func (c *claim) renewClaim(ctx context.Context) error {
	current, isOwn, err := c.client.SwapObject(ctx, storeio.Swap{Name: c.name, Body: sealContent(fmt.Append(nil, c.client.Settings.GetRandom())), ExpectedETag: c.eTag})
	if err != nil || !isOwn {
		return cmp.Or(err, errClaimLost)
	}
	c.eTag = current.ETag
	return nil
}

// releaseClaim spares the next process the claimTimeout, even if ctx has ended.
func (c *claim) releaseClaim(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	_, _, _ = c.client.SwapObject(ctx, storeio.Swap{Name: c.name, ExpectedETag: c.eTag}) // Otherwise the claim expires.
}
