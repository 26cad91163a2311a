package bench

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
)

const (
	// bareObjectSize is about the size of the head of a loaded org.
	bareObjectSize = 4 << 10
	bareObjectName = "bare-get/object"
)

// bareGetOperation sends one GET without the library.
type bareGetOperation struct{}

func (bareGetOperation) executeOperation(ctx context.Context, s *server, _ *Response) error {
	body, err := readObject(ctx, s.store, bareObjectName)
	if err == nil && len(body) != bareObjectSize {
		return newWrongAnswerError("object %q has %d bytes, expected %d", bareObjectName, len(body), bareObjectSize)
	}
	return err
}

// readCostWorkload sends only polls of a pointer, or only bare GETs, at the poll
// rate of fleet. The two runs' CPU times per operation give the library's overhead.
type readCostWorkload struct {
	fleetWorkload
	isBare bool
}

func (w *readCostWorkload) getShape(o *Options) workloadShape {
	shape := w.fleetWorkload.getShape(o)
	shape.mainOperations, shape.targets = []string{"read"}, nil
	return shape
}

func (w *readCostWorkload) prepareData(ctx context.Context, d *driver) error {
	if !w.isBare {
		return nil
	}
	return createObject(ctx, d.store, bareObjectName, d.data.GenerateValue(bareObjectName, bareObjectSize))
}

func (w *readCostWorkload) startLoad(ctx context.Context, d *driver) {
	d.startArrivals(ctx, fullPollRate*d.options.Scale, func(ctx context.Context, a arrival) {
		var read operation = bareGetOperation{}
		if !w.isBare {
			read = pollOperation{Org: d.popularity.DrawRank(a.random), Channel: a.random.IntN(dataset.ChannelCount)}
		}
		d.executeCall(ctx, a.newRead("read", read))
	})
}
