package head

import "slices"

// Fence refuses transactions that declare a lower Version for Prefix.
type Fence struct {
	Prefix  string
	Version uint64
	// Subject, if set, names one of several tables that share Prefix. Fences with different subjects are independent.
	Subject string
}

func (f Fence) hasIdentityOf(other Fence) bool {
	return f.Prefix == other.Prefix && f.Subject == other.Subject
}

// FindViolatedFence returns a declared fence that is below the head's.
func (h *Contents) FindViolatedFence(declared []Fence) (Fence, bool) {
	for _, fence := range h.Fences {
		for _, candidate := range declared {
			sharesSubject := candidate.Subject == "" || fence.Subject == "" || candidate.Subject == fence.Subject
			if candidate.Prefix == fence.Prefix && sharesSubject && candidate.Version < fence.Version {
				return candidate, true
			}
		}
	}
	return Fence{}, false
}

func (h *Contents) getFenceVersion(fence Fence) uint64 {
	if index := slices.IndexFunc(h.Fences, fence.hasIdentityOf); index >= 0 {
		return h.Fences[index].Version
	}
	return 0
}

func (h *Head) raiseFences(fences []Fence) {
	for _, fence := range fences {
		fence.Version = max(fence.Version, h.getFenceVersion(fence))
		h.Fences = append(slices.DeleteFunc(h.Fences, fence.hasIdentityOf), fence)
	}
}
