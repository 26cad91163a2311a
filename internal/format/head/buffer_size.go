package head

// bufferSizeBound is the size of the buffers of one revision, while requests are applied to it. Summing
// thousands of entries for each request would make a batch quadratic.
type bufferSizeBound struct {
	// head is nil until the entries have been summed.
	head *Head
	// maxGrowth bounds the bytes that requests have added to size.
	size, maxGrowth int
	// heavyTenants has the limit that the entries of each are known to exceed. Only an edit removes entries.
	heavyTenants map[string]int
}

// exceedsSize reports whether the buffers of h have more than limit bytes. It sums them only if the bound does not decide that.
func (b *bufferSizeBound) exceedsSize(h *Head, limit int) bool {
	if b.head != h || b.size <= limit && b.size+b.maxGrowth > limit {
		*b = bufferSizeBound{head: h, size: GetEntriesSize(h.Live) + GetEntriesSize(h.History)}
	}
	return b.size > limit
}

// exceedsTenantSize is Contents.exceedsTenantSize for the head of the last exceedsSize. Thousands of writes of one tenant may wait for a flush.
func (b *bufferSizeBound) exceedsTenantSize(tenant string, limit int) bool {
	if b.heavyTenants[tenant] >= limit {
		return true
	}
	if !b.head.exceedsTenantSize(tenant, limit) {
		return false
	}
	if b.heavyTenants == nil {
		b.heavyTenants = map[string]int{}
	}
	b.heavyTenants[tenant] = limit
	return true
}

// addRequest records that r has been applied. intentGrowth is the result of getIntentGrowth before that.
func (b *bufferSizeBound) addRequest(r *Request, intentGrowth int) {
	if r.Edit != nil {
		*b = bufferSizeBound{}
		return
	}
	b.maxGrowth += intentGrowth + getMaxGrowth(len(r.Owner.PrimaryKey), 1) + getMaxGrowth(getWritesSize(r.Writes), len(r.Writes))
	for index := range r.Writes {
		if r.Writes[index].Operation == OperationMerge {
			b.maxGrowth += MaxMergeSize
		}
	}
}

// getIntentGrowth bounds the bytes that r adds to the buffers of h by resolving an intent.
func (h *Head) getIntentGrowth(r *Request) int {
	id := r.Owner.ID
	if r.Kind == KindResolve {
		id = r.Status.ID
	}
	if in := h.FindIntent(id); in != nil {
		return getMaxGrowth(in.GetSize(), len(in.Writes))
	}
	return 0
}

// getMaxGrowth bounds the bytes that writeCount writes of size bytes add to the buffers. Each adds an
// entry, and may move an older one to the history, whose keys are escaped and have a suffix.
func getMaxGrowth(size, writeCount int) int {
	const maxOverhead = 128
	return 2*size + maxOverhead*writeCount
}
