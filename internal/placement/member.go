package placement

// MemberID is the non-zero ID of one open instance. Its upper 48 bits are random. The lower 16 state its role.
type MemberID uint64

const (
	roleMask   MemberID = 1<<16 - 1
	roleWorker MemberID = 0x1ed0
	roleClient MemberID = 0x1ed1
)

// MakeMemberID returns the ID of a worker, or of a client, which only calls other members.
func MakeMemberID(randomBits uint64, isWorker bool) MemberID {
	if isWorker {
		return MemberID(randomBits)<<16 | roleWorker
	}
	return MemberID(randomBits)<<16 | roleClient
}

// IsWorker reports whether units can be assigned to the member.
func (id MemberID) IsWorker() bool { return id&roleMask == roleWorker }

// IsClient reports whether the member takes no work.
func (id MemberID) IsClient() bool { return !id.IsWorker() }

// Health is one instance's opinion of a member.
type Health uint32

const (
	// Healthy is the Health of a member of which nothing else is known.
	Healthy Health = iota
	// Degraded members serve calls, but are owners only if no healthy one is left.
	Degraded
	// Down members serve no calls.
	Down
)
