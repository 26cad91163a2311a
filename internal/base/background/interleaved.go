package background

import "context"

// RunInterleaved is RunParallel for work in which neighboring indexes wait for the same resource, as sorted keys do for their leaf.
// The calls that run at once are spread evenly over all indexes, so their waits overlap.
func RunInterleaved(ctx context.Context, count int, work func(ctx context.Context, index int) error) error {
	if count <= maxParallelism {
		return RunParallel(ctx, count, work)
	}
	stride := (count + maxParallelism - 1) / maxParallelism
	return RunParallel(ctx, stride*maxParallelism, func(ctx context.Context, position int) error {
		if index := position%maxParallelism*stride + position/maxParallelism; index < count {
			return work(ctx, index)
		}
		return nil
	})
}
