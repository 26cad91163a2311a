package storeio

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/storehint"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// Swap is a conditional replacement of an object. Body must differ from every earlier body.
type Swap struct {
	Name         string
	Body         []byte
	ExpectedETag objectstore.ETag
	// Budget is what the swap may cost, in PUTs. What exceeds 1 buys copies of the PUT and GETs beside them, unless the store or the instance is overloaded.
	Budget float64
	// PollsObject sends up to policy.MaxSwapPollCount GETs without waiting for the PUT's reply.
	// That shortens a lost race, or a lost reply, by up to one round trip.
	PollsObject bool
	// DuplicatesPut sends the PUT twice. The earlier copy takes effect a fifth of a round trip sooner than one PUT.
	DuplicatesPut bool
	// DuplicatesGet sends the GET after a refused PUT twice.
	DuplicatesGet bool
	// IsShared means that other instances wait for the PUT. Its retries and overdue hedges need no token, and back off little.
	IsShared bool
	// ReportAccepted, if set, is called when the reply to a copy of the PUT accepts it. It overrides PollsObject.
	ReportAccepted func()
}

// SwapObject returns a state of the object that follows swap.ExpectedETag, so no
// copy of the PUT can apply afterwards. isOwn reports whether that state is
// swap.Body. If it is not, the PUT may still have been applied before it: the
// caller decides from the content. After an error the PUT may yet apply, unless IsUnapplied.
func (c *Client) SwapObject(ctx context.Context, swap Swap) (current objectstore.Object, isOwn bool, err error) {
	if err := cmp.Or(ctx.Err(), c.checkPut(ctx, swap.Name)); err != nil {
		return current, false, unappliedError{err}
	}
	digests := storehint.NewDigests(swap.Body)
	x := c.startExchange(storehint.ShareDigests(ctx, digests), swap.Name, c.selectPutLatency().getHedgeDelay(len(swap.Body)))
	defer x.finishExchange()
	x.isShared = x.isShared || swap.IsShared
	plan, pollsOwnPut := c.planSwap(&swap)
	var poll <-chan time.Time
	if plan.PollCount > 0 {
		poll = time.After(plan.PollInterval / 5) // Another writer's PUT has often been applied already.
	}
	pollCount, refusedCount := 0, 0
	for range plan.CopyCount {
		x.sendPut(swap.Body, swap.ExpectedETag)
	}
	c.Telemetry.AddCount(telemetry.StoreCopy, plan.CopyCount-1)
	predicted := c.predictObject(&swap, digests, pollsOwnPut)
	var refusedAt time.Time
	for isRefused := false; ; {
		result, isDue, err := x.receiveReply(ctx, poll)
		switch {
		case err != nil && x.unrejectedPutCount == 0:
			return current, false, unappliedError{err}
		case err != nil:
			return current, false, err
		case isDue:
			if isRefused || c.Overload.Objects.GetDelay(swap.Name) == 0 {
				x.sendGet(swap.ExpectedETag)
			}
			if !isRefused {
				x.sendPut(swap.Body, swap.ExpectedETag)
			}
		case errors.Is(result.err, errInterrupted):
			if predicted.ETag != objectstore.NoETag {
				x.sendPredictedPoll(predicted)
			} else {
				x.sendGet(swap.ExpectedETag)
			}
			if pollCount++; pollCount < plan.PollCount {
				poll = time.After(plan.PollInterval)
			}
		case result.isPut && result.err == nil:
			if swap.ReportAccepted != nil {
				swap.ReportAccepted()
			}
			if c.polls.checkPrediction(predicted, result.object.ETag); pollsOwnPut {
				c.polls.recordSwap(false)
			}
			return result.object, true, nil
		case result.isPut:
			if swap.DuplicatesGet && !isRefused && c.Settings.DuplicateDelay != 0 && c.maySpeculate(swap.Name) {
				x.sendGet(swap.ExpectedETag)
			}
			isRefused, refusedAt, x.isUrgent = true, time.Now(), c.hasUrgentGets(ctx)
			refusedCount++
			x.timer.Reset(c.getLatency.getHedgeDelay(0))
			x.sendGet(swap.ExpectedETag)
		case result.err == nil && result.object.ETag != swap.ExpectedETag:
			if isOwn = bytes.Equal(result.object.Body, swap.Body); pollsOwnPut {
				c.polls.recordSwap(true)
			}
			if isOwn {
				c.polls.checkPrediction(predicted, result.object.ETag)
			}
			return result.object, isOwn, nil
		case errors.Is(result.err, objectstore.ErrNotFound) && swap.ExpectedETag != objectstore.NoETag:
			return current, false, NewMissingObjectError(swap.Name)
		case isRefused && swap.ExpectedETag != objectstore.NoETag && !result.sentAt.Before(refusedAt):
			// The store refused a condition that is still true. It may refuse them all.
			if err := c.ProbeTrueCondition(ctx); errors.Is(err, failure.ErrUnsafeStore) {
				if refusedCount == x.unrejectedPutCount {
					err = unappliedError{err}
				}
				return current, false, err
			}
		}
	}
}
