package mesh

// MemberID is the non-zero ID of one open instance. Its upper 48 bits are random. The lower 16 state its role, for which
// the roster has no field that the second release would preserve. That release draws all 64 bits at random.
type MemberID uint64

const (
	roleMask MemberID = 1<<16 - 1
	// roleWorker serves heads and replicas. roleClient only calls other members.
	roleWorker MemberID = 0x1ed0
	roleClient MemberID = 0x1ed1
)

func makeMemberID(randomBits uint64, role MemberID) MemberID { return MemberID(randomBits)<<16 | role }

// IsLegacy reports whether the member runs the second release, which selects owners by rendezvous hashing alone.
// It is wrongly false for one in 32,768 such members, so a sender must tolerate the refusal of a newer message.
func (id MemberID) IsLegacy() bool { return id&roleMask != roleWorker && id&roleMask != roleClient }
