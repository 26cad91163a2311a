package transfer

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// Source passes records to visit. Each call passes the same.
type Source[Record any] func(ctx context.Context, visit func(Record) error) error

// Batcher divides records into batches. A batch ends with the record that reaches one of the limits.
type Batcher[Record any] struct {
	MaxCount, MaxSize, MaxInlineSize int
	// GetSizes returns the bytes of a record, and those of them that its intent takes in a head.
	GetSizes func(*Record) (size, inlineSize int)
	// Parallelism is the count of batches that are visited at once.
	Parallelism int
	// RequiresOrder is optional. If it is true for the first record of a batch, that batch is visited only after the previous one has succeeded.
	RequiresOrder func(*Record) bool
}

// VisitBatches starts visit for each batch of source, in order, and reads the next batch meanwhile.
// After an error it starts no further call. It lets the running ones finish, so that none commits later.
func (b Batcher[Record]) VisitBatches(ctx context.Context, source Source[Record], visit func(context.Context, []Record) error) error {
	group, sourceContext := errgroup.WithContext(ctx)
	group.SetLimit(b.Parallelism)
	var batch []Record
	batchSize, batchInlineSize := 0, 0
	var lastResult chan error
	startBatch := func() {
		records, previousResult, result := batch, lastResult, make(chan error, 1)
		lastResult = result
		group.Go(func() (err error) {
			defer func() { result <- err }()
			if previousResult != nil && b.RequiresOrder != nil && b.RequiresOrder(&records[0]) {
				// The result arrives before a failure cancels sourceContext.
				if err := <-previousResult; err != nil {
					return err
				}
			}
			if err := sourceContext.Err(); err != nil {
				return err
			}
			return visit(ctx, records)
		})
		batch, batchSize, batchInlineSize = nil, 0, 0
	}
	err := source(sourceContext, func(record Record) error {
		batch = append(batch, record)
		size, inlineSize := b.GetSizes(&batch[len(batch)-1])
		batchSize, batchInlineSize = batchSize+size, batchInlineSize+inlineSize
		if len(batch) >= b.MaxCount || batchSize >= b.MaxSize || batchInlineSize >= b.MaxInlineSize {
			startBatch()
		}
		return sourceContext.Err()
	})
	if err == nil && len(batch) > 0 {
		startBatch()
	}
	return cmp.Or(group.Wait(), err)
}

// NewWrite returns the write that gives a key the state of record.
func NewWrite(record *tree.Entry) head.Write {
	if record.IsTombstone() {
		return head.Write{Operation: head.OperationDelete, Key: record.Key}
	}
	return head.Write{Operation: head.OperationPut, Key: record.Key, Value: record.Value}
}
