package storeio

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// Swap is a conditional replacement of an object. Body must differ from every earlier body.
type Swap struct {
	Name         string
	Body         []byte
	ExpectedETag objectstore.ETag
	// ProbeDelay, if set, is when to GET the object without waiting for the
	// PUT's reply. It shortens a lost race by up to one round trip.
	ProbeDelay time.Duration
	// ProbeInterval, if set, repeats that GET up to maxProbeCount times in all.
	ProbeInterval time.Duration
	// DuplicatesPut sends the PUT twice. The earlier copy takes effect a fifth of a round trip sooner than one PUT.
	DuplicatesPut bool
	// DuplicatesGet sends the GET after a refused PUT twice.
	DuplicatesGet bool
}

const maxProbeCount = 3

// SwapObject returns a state of the object that follows swap.ExpectedETag, so no
// copy of the PUT can apply afterwards. isOwn reports whether that state is
// swap.Body. If it is not, the PUT may still have been applied before it: the
// caller decides from the content. After an error the PUT may yet apply, unless IsUnapplied.
func (c *Client) SwapObject(ctx context.Context, swap Swap) (current objectstore.Object, isOwn bool, err error) {
	if err := cmp.Or(ctx.Err(), c.RequireVerifiedStore(ctx)); err != nil {
		return current, false, unappliedError{err}
	}
	x := c.startExchange(ctx, swap.Name, c.putLatency.getHedgeDelay(len(swap.Body)), &c.writeRepeats)
	defer x.finishExchange()
	var probe <-chan time.Time
	if swap.ProbeDelay > 0 && c.maySpeculate(swap.Name) {
		probe = time.After(swap.ProbeDelay)
	}
	probeCount, refusedCount := 0, 0
	if swap.DuplicatesPut && c.Settings.DuplicateDelay != 0 && c.maySpeculate(swap.Name) && c.hedges.takeToken() {
		x.sendPut(swap.Body, swap.ExpectedETag)
	}
	x.sendPut(swap.Body, swap.ExpectedETag)
	var refusedAt time.Time
	for isRefused := false; ; {
		result, isDue, err := x.receiveReply(ctx, probe)
		switch {
		case err != nil && x.unrejectedPutCount == 0:
			return current, false, unappliedError{err}
		case err != nil:
			return current, false, err
		case isDue:
			if isRefused || c.congestion.getDelay(swap.Name) == 0 {
				x.sendGet(swap.ExpectedETag)
			}
			if !isRefused {
				x.sendPut(swap.Body, swap.ExpectedETag)
			}
		case errors.Is(result.err, errInterrupted):
			x.sendGet(swap.ExpectedETag)
			if probeCount++; probeCount < maxProbeCount && swap.ProbeInterval > 0 {
				probe = time.After(swap.ProbeInterval)
			}
		case result.isPut && result.err == nil:
			return result.object, true, nil
		case result.isPut:
			if swap.DuplicatesGet && !isRefused && c.Settings.DuplicateDelay != 0 && c.maySpeculate(swap.Name) {
				x.sendGet(swap.ExpectedETag)
			}
			isRefused, refusedAt = true, time.Now()
			refusedCount++
			x.timer.Reset(c.getLatency.getHedgeDelay(0))
			x.sendGet(swap.ExpectedETag)
		case result.err == nil && result.object.ETag != swap.ExpectedETag:
			return result.object, bytes.Equal(result.object.Body, swap.Body), nil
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
