package delivery

// These methods say what a view proves, so that its readers need not know where it came from.

// HasAllStatuses reports whether v.Statuses has every status of its revision.
func (v *View) HasAllStatuses() bool { return !v.IsPartial() || v.Partial.HasAllStatuses }

// GetOmittedCommitBound returns a timestamp above which v lists every commit that its revision has in its buffers.
func (v *View) GetOmittedCommitBound() uint64 {
	if v.IsPartial() {
		return v.MaxCommitTimestamp
	}
	return 0
}

// MayExpire reports whether reads of v's trees can fail with failure.ErrNotInPartialView, as they do after a pause.
func (v *View) MayExpire() bool { return v.IsPartial() }

// GetScanBatchSize returns the tree.ScanOptions.ExpectedCount of a scan of v without a limit, or 0 for the default.
func (v *View) GetScanBatchSize() int {
	const remoteBatchSize = 2048
	if v.IsPartial() {
		return remoteBatchSize
	}
	return 0
}
