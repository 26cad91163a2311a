package storeio

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger/internal/base/storehint"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// A swap ends when one copy of its PUT has taken effect, and a reply shows that. More copies advance the effect. GETs
// beside them advance the reply, but only on a store that answers a PUT long after its effect.

// pollWinSampleCount is about how many swaps pollStatistics weights.
const pollWinSampleCount = 32

// pollStatistics measures whether the GETs beside a PUT show its effect before its own reply does.
type pollStatistics struct {
	mutex sync.Mutex
	// lossShare is the share of recent swaps with polls that the PUT's reply has ended.
	lossShare    float64
	skippedCount int
	// hasOpaqueETags is set once the store has given a body another ETag than objectstore.ComputeETag.
	hasOpaqueETags atomic.Bool
}

func (s *pollStatistics) shouldPoll() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if 1-s.lossShare >= policy.MinPollWinShare {
		return true
	}
	s.skippedCount++
	return s.skippedCount%policy.PollProbeInterval == 0
}

func (s *pollStatistics) recordSwap(hasPollWon bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lossShare -= s.lossShare / pollWinSampleCount; !hasPollWon {
		s.lossShare += 1.0 / pollWinSampleCount
	}
}

// planSwap returns the requests with which swap begins. pollsOwnPut means that the polls follow from swap.Budget.
func (c *Client) planSwap(swap *Swap) (plan policy.Speculation, pollsOwnPut bool) {
	plan = policy.Speculation{CopyCount: 1}
	// A call through a mailbox takes most of a second, and needs the store's capacity more than those few milliseconds.
	hasBudget := swap.Budget > 1 && swap.ReportAccepted == nil && len(swap.Body) <= policy.MaxSpeculationSize && !c.WasThrottled() && !c.Overload.IsFallingBack()
	if !hasBudget && !swap.PollsObject && !swap.DuplicatesPut || !c.maySpeculate(swap.Name) {
		return plan, false
	}
	if hasBudget {
		plan = policy.PlanSpeculation(swap.Budget, len(swap.Body), c.polls.shouldPoll(), c.GetRoundTrip())
	}
	if swap.DuplicatesPut && plan.CopyCount == 1 && c.Settings.DuplicateDelay != 0 && c.Overload.TakeToken(overload.PriorityRead, 1) {
		plan.CopyCount++
	}
	if plan.PollCount > 0 {
		return plan, true
	}
	if swap.PollsObject && swap.ReportAccepted == nil && c.Settings.SwapPollInterval > 0 {
		plan.PollCount, plan.PollInterval = policy.MaxSwapPollCount, c.GetDelay(policy.Interval(c.Settings.SwapPollInterval))
	}
	return plan, false
}

// predictObject returns the result of swap if its polls are for its own PUT, and the store's ETags follow from the body. Otherwise it returns the zero value.
func (c *Client) predictObject(swap *Swap, digests *storehint.Digests, pollsOwnPut bool) objectstore.Object {
	if !pollsOwnPut || c.polls.hasOpaqueETags.Load() {
		return objectstore.Object{}
	}
	return objectstore.Object{Body: swap.Body, ETag: objectstore.ETag(digests.GetETag())}
}

// checkPrediction takes the ETag that the store has given to the body of predicted.
func (s *pollStatistics) checkPrediction(predicted objectstore.Object, actual objectstore.ETag) {
	if predicted.ETag != objectstore.NoETag && predicted.ETag != actual {
		s.hasOpaqueETags.Store(true)
	}
}

// sendPredictedPoll asks whether the object is predicted. Most polls arrive after the PUT, and so download nothing.
func (x *exchange) sendPredictedPoll(predicted objectstore.Object) {
	x.client.Overload.Objects.RecordGet(x.name)
	x.sendRequest(telemetry.StoreGet, &x.client.getLatency, func(ctx context.Context) reply {
		object, err := x.client.store.GetObject(ctx, x.name, predicted.ETag)
		if x.client.Overload.RecordDownload(ctx, len(object.Body)); errors.Is(err, objectstore.ErrNotModified) {
			return reply{object: predicted}
		}
		return reply{object: object, err: err}
	})
}
