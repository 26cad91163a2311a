package read

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// A reference does not tell the size of its value, so a count of entries bounds no memory. A stream therefore loads
// its values with a ValueLoader, and a transaction of a job with a ValueBudget. See journal/bug-scan-memory-follows-record-size.md.
const (
	// maxValueSize is txn.MaxValueSize.
	maxValueSize = 1 << 20
	// DefaultValueBudget is the bytes of external values that a chunk or a transaction aims for.
	DefaultValueBudget = 16 << 20
	// maxOvercommitRatio bounds the loads in flight to this multiple of the largest values that a budget can hold.
	maxOvercommitRatio = 4
)

// ValueLoader loads the external values of a stream in chunks. The zero value is ready for use.
type ValueLoader struct {
	// maxValueCount is the distinct external values of the next chunk. It follows the size of those in the last one.
	maxValueCount int
}

// VisitChunks passes consecutive parts of entries, which were read WithoutValues, to visit until that returns false. A part has
// the values from loadValues, and starts at offset. entries keeps its references. VisitChunks reports whether visit needs more.
func (l *ValueLoader) VisitChunks(
	ctx context.Context, entries []tree.Entry, loadValues func(context.Context, []tree.Entry) error, visit func(offset int, chunk []tree.Entry) (bool, error),
) (bool, error) {
	const minCount = DefaultValueBudget / maxValueSize
	if l.maxValueCount == 0 {
		l.maxValueCount = 2 * minCount
	}
	for offset := 0; offset < len(entries); {
		end, indexes := offset, map[string]int{} // By reference, the index of an entry in the chunk.
		for ; end < len(entries); end++ {
			if entry := &entries[end]; entry.Flags&tree.FlagExternal != 0 {
				if _, isListed := indexes[entry.Value]; !isListed && len(indexes) == l.maxValueCount {
					break
				}
				indexes[entry.Value] = end - offset
			}
		}
		chunk := entries[offset:end]
		if len(indexes) > 0 {
			chunk = slices.Clone(chunk)
			if err := loadValues(ctx, chunk); err != nil {
				return false, err
			}
			size := 1
			for _, index := range indexes {
				size += len(chunk[index].Value)
			}
			l.maxValueCount = min(max(len(indexes)*DefaultValueBudget/size, minCount), maxOvercommitRatio*minCount)
		}
		if needsMore, err := visit(offset, chunk); err != nil || !needsMore {
			return false, err
		}
		offset = end
	}
	return true, nil
}

// LoadValues replaces the references in entries, which the session has read, with the values.
func (s *Session) LoadValues(ctx context.Context, entries []tree.Entry) error {
	if err := s.reader.loadValues(ctx, entries); err != nil {
		return s.recordFailure(err)
	}
	return nil
}

// ErrValueBudgetExceeded is the error of a read that needs more external values than its ValueBudget holds.
var ErrValueBudgetExceeded = errors.New("the external values exceed the budget of the batch")

// ValueBudget bounds the bytes of the external values that a batch reads, and fetches each only once. It is safe for concurrent use.
type ValueBudget struct {
	maxSize int

	mutex sync.Mutex // Guards the fields below.
	// loadEnded is signaled when a load leaves pendingLoads.
	loadEnded sync.Cond
	// values and pendingLoads are keyed by reference. size is the bytes of values.
	values       map[string]string
	pendingLoads map[string]bool
	size         int
}

// NewValueBudget returns a budget that refuses further values once it holds maxSize bytes.
func NewValueBudget(maxSize int) *ValueBudget {
	b := &ValueBudget{maxSize: maxSize, values: map[string]string{}, pendingLoads: map[string]bool{}}
	b.loadEnded.L = &b.mutex
	return b
}

// SetValueBudget applies budget, which may be nil, to the later reads of the session.
func (s *Session) SetValueBudget(budget *ValueBudget) { s.reader.ValueBudget = budget }

// GetValueBudget returns the argument of SetValueBudget.
func (s *Session) GetValueBudget() *ValueBudget { return s.reader.ValueBudget }

// getValue returns the value of reference, from b or else from load. A nil b has no bound.
func (b *ValueBudget) getValue(reference string, load func() (string, error)) (string, error) {
	if b == nil {
		return load()
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for {
		if value, isLoaded := b.values[reference]; isLoaded {
			return value, nil
		}
		if b.size >= b.maxSize {
			return "", ErrValueBudgetExceeded
		}
		if !b.pendingLoads[reference] && b.admitsLoad() {
			break
		}
		b.loadEnded.Wait() // A pending load ends with its context.
	}
	b.pendingLoads[reference] = true
	b.mutex.Unlock()
	value, err := load()
	b.mutex.Lock()
	delete(b.pendingLoads, reference)
	b.loadEnded.Broadcast()
	switch {
	case err != nil:
		return "", err
	case b.size >= b.maxSize:
		return "", ErrValueBudgetExceeded
	}
	b.values[reference], b.size = value, b.size+len(value)
	return value, nil
}

// admitsLoad reports whether the pending loads leave room, if their values have the mean size so far, or else the maximum.
func (b *ValueBudget) admitsLoad() bool {
	expectedSize := maxValueSize
	if len(b.values) > 0 {
		expectedSize = b.size / len(b.values)
	}
	return b.size+len(b.pendingLoads)*expectedSize < b.maxSize && len(b.pendingLoads)*maxValueSize < maxOvercommitRatio*b.maxSize
}

// RunInParts calls run for consecutive parts of items, each with a new budget of maxSize bytes. It starts with all of them, and
// repeats the first half of a part that returns ErrValueBudgetExceeded. A part of one item gets a nil budget, so that it cannot be refused.
func RunInParts[Item any](items []Item, maxSize int, run func(part []Item, budget *ValueBudget) error) error {
	for count := len(items); len(items) > 0; {
		var budget *ValueBudget
		if count = min(count, len(items)); count > 1 {
			budget = NewValueBudget(maxSize)
		}
		switch err := run(items[:count], budget); {
		case budget != nil && errors.Is(err, ErrValueBudgetExceeded):
			count /= 2
		case err != nil:
			return err
		default:
			if items = items[count:]; budget == nil || budget.getSize() <= maxSize/2 {
				count *= 2
			}
		}
	}
	return nil
}

func (b *ValueBudget) getSize() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.size
}
