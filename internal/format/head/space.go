package head

import "github.com/nuvola-fleet/ledger/internal/base/config"

// maxIntentSize bounds the bytes of the intents in a head, apart from the largest one. Requests above
// maxSmallRequestSize get about half of that, so that large intents, abandoned ones included, block no small transaction.
const maxIntentSize, maxSmallRequestSize = 1 << 20, 16 << 10

// A coarse head has coarseIntentRatio times that space for requests up to maxMediumRequestSize. An intent lasts
// about five round trips, so the space bounds the bytes per second of the transactions that span several heads.
const coarseIntentRatio, maxMediumRequestSize = 4, 128 << 10

// smallRequestSpaceRatio multiplies the size limit of a coarse head for small requests, so that it refuses the largest first.
// A head holds the writes of two flushes, so this sets its ceiling. See journal/partition-ceiling.md.
const smallRequestSpaceRatio = 2

// A full head takes another 1/reservedSpaceRatio of its size limit in small requests,
// from the tenants that have at most 1/lightTenantRatio of that limit. It so refuses the heaviest first.
const reservedSpaceRatio, lightTenantRatio = 4, 8

// IsOverloaded reports whether h must be flushed before it takes the writes of r. The
// additional space of a coarse head is only for requests that are smaller than a flush.
// An attempt that has locks in h gets more space still, because their queue would wait for the flush too.
func (h *Head) IsOverloaded(r *Request, settings *config.Config) bool {
	return h.isOverloaded(r, &Environment{Settings: settings})
}

func (h *Head) isOverloaded(r *Request, environment *Environment) bool {
	settings := environment.Settings
	shape := h.GetShape(settings)
	switch size := r.GetSize(); {
	case !h.Load.IsCoarse:
	case size >= shape.FlushSize:
		shape.MaxHeadSize = max(settings.MaxHeadSize, 3*shape.FlushSize) // PlanFlush leaves less.
	case size <= maxSmallRequestSize:
		shape.MaxHeadSize *= smallRequestSpaceRatio
	}
	if len(r.Writes) > 0 && h.FindIntent(r.Owner.ID) != nil {
		shape.MaxHeadSize += settings.MaxHeadSize
	}
	if len(r.Writes) == 0 && r.Kind != KindCopy || !environment.buffers.exceedsSize(h, shape.MaxHeadSize) {
		return h.hasTooManyDeletions(r)
	}
	return len(r.Writes) == 0 || r.GetSize() > maxSmallRequestSize || environment.buffers.exceedsTenantSize(r.GetTenant(), shape.MaxHeadSize/lightTenantRatio) ||
		environment.buffers.exceedsSize(h, shape.MaxHeadSize+shape.MaxHeadSize/reservedSpaceRatio) || h.hasTooManyDeletions(r)
}

// NewTenantRefusal returns the outcome of a write whose tenant has more than its share of a head.
func NewTenantRefusal(r *Request) Outcome {
	return Outcome{Code: CodeOverloaded, Rejection: Rejection{Reason: ReasonTenantShare, Key: r.GetTenant()}}
}

// NewSpaceRefusal returns the outcome of a request for which IsOverloaded is true.
func (h *Head) NewSpaceRefusal(r *Request, settings *config.Config) Outcome {
	if len(r.Writes) > 0 && h.exceedsTenantSize(r.GetTenant(), h.GetShape(settings).MaxHeadSize/lightTenantRatio) {
		return NewTenantRefusal(r)
	}
	return Outcome{Code: CodeOverloaded}
}

// findSpaceBlockers returns the owner of the largest intent if r would exceed maxIntentSize. Large transactions
// so wait for each other by the rules for any other conflict.
func (h *Contents) findSpaceBlockers(r *Request) []Owner {
	requestSize, limit := r.GetSize(), maxIntentSize
	for index := range r.Writes {
		if r.Writes[index].Operation == OperationMerge { // The intent has the result instead of the operand.
			requestSize += MaxMergeSize - len(r.Writes[index].Value)
		}
	}
	if requestSize > maxSmallRequestSize {
		limit = maxIntentSize/2 + maxSmallRequestSize
	}
	if h.Load.IsCoarse && requestSize <= maxMediumRequestSize {
		limit *= coarseIntentRatio
	}
	if h.index != nil && h.index.maxIntentSize+requestSize <= limit {
		return nil
	}
	var largest *Intent
	totalSize, largestSize := 0, 0
	for index := range h.Intents {
		if in := &h.Intents[index]; in.ID != r.Owner.ID {
			size := in.GetSize()
			if totalSize += size; size > largestSize {
				largest, largestSize = in, size
			}
		}
	}
	if largest == nil || totalSize-largestSize+min(largestSize, requestSize) <= limit {
		return nil
	}
	return []Owner{largest.Owner}
}

// GetSize returns the bytes of the keys and values in the intent.
func (in *Intent) GetSize() int {
	size := getLocksSize(in.Locks)
	for index := range in.Writes {
		size += len(in.Writes[index].Key) + len(in.Writes[index].Value)
	}
	return size
}

// GetSize returns the bytes of the keys and values in r.
func (r *Request) GetSize() int {
	size := getLocksSize(r.Locks) + getWritesSize(r.Writes)
	for index := range r.Reads {
		size += len(r.Reads[index].Keys.Start) + len(r.Reads[index].Keys.End)
	}
	if r.Kind == KindCopy {
		size += GetEntriesSize(r.Edit.Copy.Versions)
	}
	return size
}

func getWritesSize(writes []Write) (size int) {
	for index := range writes {
		size += len(writes[index].Key) + len(writes[index].Value)
	}
	return size
}

func getLocksSize(locks []Lock) (size int) {
	for _, lock := range locks {
		size += len(lock.Keys.Start) + len(lock.Keys.End)
	}
	return size
}
