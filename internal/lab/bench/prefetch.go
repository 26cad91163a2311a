package bench

import "iter"

// prefetchValues computes values on another goroutine, a few batches ahead of their consumer.
func prefetchValues[Value any](values iter.Seq[Value]) iter.Seq[Value] {
	const batchSize, batchCount = 1024, 4
	return func(yield func(Value) bool) {
		batches, stopped := make(chan []Value, batchCount), make(chan struct{})
		defer close(stopped)
		sendBatch := func(batch []Value) bool {
			select {
			case batches <- batch:
				return true
			case <-stopped:
				return false
			}
		}
		go func() {
			defer close(batches)
			var batch []Value
			for value := range values {
				if batch = append(batch, value); len(batch) == batchSize {
					if !sendBatch(batch) {
						return
					}
					batch = make([]Value, 0, batchSize)
				}
			}
			sendBatch(batch)
		}()
		for batch := range batches {
			for _, value := range batch {
				if !yield(value) {
					return
				}
			}
		}
	}
}
