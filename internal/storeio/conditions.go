package storeio

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/storehint"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// probeName is the object on which conditional writes are tested.
const probeName = "probe"

// ProbeFalseConditions returns ErrUnsafeStore if an endpoint of the store accepts a PUT whose
// condition is false. Once the probe object exists, that takes one round trip.
//
// Only objectstore.ErrPreconditionFailed is a pass. After any error, such as the
// objectstore.ErrRejected of read-only credentials, every PUT of c first repeats the probe, until it passes.
func (c *Client) ProbeFalseConditions(ctx context.Context) error {
	err := c.sendFalseConditions(ctx)
	c.isUnverified.Store(err != nil)
	return err
}

// WriteGate returns an error if no PUT of the object called name may be sent.
type WriteGate func(ctx context.Context, name string) error

// SetWriteGate makes every later PUT, except those of the probes, pass gate.
func (c *Client) SetWriteGate(gate WriteGate) { c.writeGate.Store(&gate) }

func (c *Client) checkPut(ctx context.Context, name string) error {
	if gate := c.writeGate.Load(); gate != nil {
		if err := (*gate)(ctx, name); err != nil {
			return err
		}
	}
	if err := c.RequireVerifiedStore(ctx); err != nil {
		return err
	}
	return c.markVersioning(ctx)
}

// RequireVerifiedStore repeats ProbeFalseConditions if its last call failed. Concurrent callers share one probe.
func (c *Client) RequireVerifiedStore(ctx context.Context) error {
	if !c.isUnverified.Load() {
		return nil
	}
	select {
	case result := <-c.probes.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(c.Tasks.GetContext(), policy.StoreRequestTimeout)
		defer cancel()
		return nil, c.ProbeFalseConditions(ctx)
	}):
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *Client) sendFalseConditions(ctx context.Context) error {
	const wrongETag = `"00000000000000000000000000000000"`
	conditions := []objectstore.ETag{objectstore.NoETag, wrongETag}
	ctx = storehint.AddHint(ctx, storehint.ConditionProbe)
	// The first round may create the object, and some stores accept any If-Match on a missing one.
	for round := 0; ; round++ {
		accepted := make([]bool, len(conditions))
		err := background.RunParallel(ctx, len(conditions), func(ctx context.Context, index int) error {
			_, err := c.putUntilReply(ctx, probeName, codec.SealEnvelope(codec.KindProbe, nil), conditions[index])
			if accepted[index] = err == nil; errors.Is(err, objectstore.ErrPreconditionFailed) {
				return nil
			}
			return err
		})
		index := slices.Index(accepted, true)
		if err != nil || index < 0 {
			return err
		}
		if round > 0 {
			return fmt.Errorf("%w: it accepted a PUT of %q with a false %s condition",
				failure.ErrUnsafeStore, probeName, []string{"If-None-Match", "If-Match"}[index])
		}
	}
}

// ProbeTrueCondition returns ErrUnsafeStore if the store refuses a PUT whose If-Match
// has the current ETag. It follows ProbeFalseConditions, and takes two round trips.
func (c *Client) ProbeTrueCondition(ctx context.Context) error {
	before, err := c.GetRequiredObject(ctx, probeName)
	if err != nil {
		return err
	}
	// With an unchanged body, the ETag either stays the same or never repeats.
	if _, err = c.putUntilReply(ctx, probeName, before.Body, before.ETag); !errors.Is(err, objectstore.ErrPreconditionFailed) {
		return err
	}
	// A new ETag means that the same probe of another instance has succeeded.
	if after, err := c.GetRequiredObject(ctx, probeName); err != nil || after.ETag != before.ETag {
		return err
	}
	return fmt.Errorf("%w: it refused a PUT of %q whose If-Match condition has the current ETag %s", failure.ErrUnsafeStore, probeName, before.ETag)
}
