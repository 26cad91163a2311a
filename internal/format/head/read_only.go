package head

// The read-only state is a fence on all keys, so splits and merges pass it on. An odd version refuses writes.
const readOnlySubject = "read-only"

// ReadOnlyRejection is that of a write to a read-only head.
var ReadOnlyRejection = Rejection{Reason: ReasonFenced, Message: readOnlySubject}

// IsTransient reports whether a later revision may accept the request that r rejects.
func (r Rejection) IsTransient() bool { return r.IsCondition() || r == ReadOnlyRejection }

// GetReadOnlyVersion returns the count of changes between read-only and writable that have reached h.
func (h *Contents) GetReadOnlyVersion() uint64 {
	return h.getFenceVersion(Fence{Subject: readOnlySubject})
}

// IsReadOnly reports whether h refuses new writes.
func (h *Contents) IsReadOnly() bool { return h.GetReadOnlyVersion()%2 == 1 }

// NewReadOnlyFence returns the fence that sets the state of all heads whose GetReadOnlyVersion is at most maxVersion.
func NewReadOnlyFence(maxVersion uint64, isReadOnly bool) Fence {
	if (maxVersion%2 == 1) != isReadOnly {
		maxVersion++
	}
	return Fence{Subject: readOnlySubject, Version: maxVersion}
}
