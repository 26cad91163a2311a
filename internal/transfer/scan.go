package transfer

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

const (
	maxScannedRangeCount = 8
	maxQueuedChunkCount  = 16
)

// CutRange divides keys at starts, which ascend from keys.Start.
func CutRange(keys keyrange.Range, starts []string) []keyrange.Range {
	ranges := make([]keyrange.Range, len(starts))
	for index, end := range slices.Concat(starts[1:], []string{keys.End}) {
		ranges[index] = keyrange.Range{Start: starts[index], End: end}
	}
	return ranges
}

// ScanRanges passes the chunks that scan sends for each of ranges to write, in order and in bounded memory.
// It scans several ranges at once, because each costs a few round trips however small it is.
func ScanRanges[Chunk any](ctx context.Context, ranges []keyrange.Range, scan func(ctx context.Context, keys keyrange.Range, send func(Chunk) error) error, write func(Chunk) error) error {
	group, ctx := errgroup.WithContext(ctx)
	startScan := func(keys keyrange.Range) <-chan Chunk {
		queue := make(chan Chunk, maxQueuedChunkCount)
		group.Go(func() error {
			err := scan(ctx, keys, func(chunk Chunk) error {
				select {
				case queue <- chunk:
					return nil
				case <-ctx.Done():
					return ctx.Err()
				}
			})
			if err == nil {
				close(queue) // After an error, ctx ends instead.
			}
			return err
		})
		return queue
	}
	group.Go(func() error {
		for queues := []<-chan Chunk{}; len(ranges)+len(queues) > 0; queues = queues[1:] {
			for ; len(ranges) > 0 && len(queues) < maxScannedRangeCount; ranges = ranges[1:] {
				queues = append(queues, startScan(ranges[0]))
			}
			if err := drainQueue(ctx, queues[0], write); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

func drainQueue[Chunk any](ctx context.Context, queue <-chan Chunk, write func(Chunk) error) error {
	for {
		select {
		case chunk, isOpen := <-queue:
			if !isOpen {
				return nil
			}
			if err := write(chunk); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
