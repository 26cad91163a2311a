package policy

import "time"

const (
	// SlotPollInterval is between an owner's reads of a busy head's slots from SlotMemory after
	// the last request in them. That costs 3% of the head's PUTs. All polls of a mailbox follow from it.
	SlotPollInterval = Interval(150 * time.Millisecond)
	// SlotMemory is also how long a request stays in a slot, and how long an owner reads one that the head no longer names.
	SlotMemory = Timeout(time.Second)
	// MailboxTimeout is the age of its reply object from which a mailbox counts as closed.
	MailboxTimeout = 3 * SlotMemory
	// MaxSlotCount bounds the slots that a head names, and those of a mailbox with one reply object.
	MaxSlotCount = 64
	// MaxGroupedSlotCount bounds the slots of a mailbox with a reply object for each SlotGroupSize of them. That many take
	// the 1,200 calls per second of the busiest heads with a quarter of lost races.
	MaxGroupedSlotCount, SlotGroupSize = 256, 16
)

// GetMinSlotRevisionRate returns the PUTs per second from which a second writer loses most races for a head.
func GetMinSlotRevisionRate(roundTrip time.Duration) float64 { return ScaleRate(8, roundTrip) }

// GetMailboxOpeningTimeout returns for how long after its last reply one of memberCount members waits for a mailbox to open, because
// the owner may detect its isolation later. The more members there are, the more it costs if all read the heads meanwhile.
func GetMailboxOpeningTimeout(memberCount int) Timeout {
	return MailboxTimeout * Timeout(min(memberCount, MaxSlotCount)) / MaxSlotCount
}

// GetReplyRetention returns how long a reply stays in a reply object whose later replies have laterSize bytes. Each poll downloads
// all of them, so the bytes of a busy mailbox grow with the square of its calls. A caller polls about three times in the shorter retention.
func GetReplyRetention(laterSize int) Timeout {
	const maxSmallObjectSize = 32 << 10
	if laterSize > maxSmallObjectSize {
		return SlotMemory * 2 / 5
	}
	return SlotMemory
}

// GetSlotCount returns how many slots take writeRate PUTs per second with few lost races.
func GetSlotCount(writeRate float64, roundTrip time.Duration) uint64 {
	return min(1+uint64(writeRate/ScaleRate(2.5, roundTrip)), MaxGroupedSlotCount)
}

// GetInitialPostRate returns the calls per second that the mailbox of a head with requestRate expects when it opens.
// An owner that is not isolated may have a single caller there, so it adds most slots only once calls arrive.
func GetInitialPostRate(requestRate float64, isIsolated bool) float64 {
	const maxConnectedRate = 80
	if isIsolated {
		return 2 * requestRate // That omits Resolves.
	}
	return min(requestRate/2, maxConnectedRate)
}

// GetCallPollInterval returns the pause between the reads of each of slotCount slots of an open mailbox, which is at least minInterval. An owner
// sends up to 1,000 per second, which take a third of a core, and half as many once its goroutines have a lag. The pause stays well below SlotMemory.
func GetCallPollInterval(slotCount uint64, minInterval, lag time.Duration) time.Duration {
	const timePerSlot, maxLag = 800 * time.Microsecond, 16 * time.Millisecond
	perSlot := timePerSlot + min(lag, maxLag)/(maxLag/timePerSlot)
	return max(time.Duration(min(slotCount, MaxGroupedSlotCount))*perSlot, minInterval)
}

// GetReplyPollInterval returns the pause between the polls for a call of age. It grows from minInterval, so that a late owner adds few GETs.
func GetReplyPollInterval(age, minInterval time.Duration) time.Duration {
	return min(max(age/5, minInterval), 4*minInterval)
}

// GetAdmittedShare returns the share of the new transactions, with remaining until their deadlines, that may use mailboxes. The mean time of a
// call is commitTime for their Commit, and at most maxCallTime before that. Without a queue most calls take less than usualTime.
// Each caller draws by itself, so the load settles where the share matches the capacity. See journal/mailbox-overload.md.
func GetAdmittedShare(maxCallTime, commitTime, usualTime, remaining time.Duration) float64 {
	// These are ratios of the available to the required time. A long deadline counts as maxUsualTimeCount calls, and so does not lengthen the queue.
	const minRatio, fullRatio, maxUsualTimeCount, minUsualTime = 1.0, 1.45, 7, 750 * time.Millisecond
	if maxCallTime <= minUsualTime {
		return 1 // Without a queue, a transaction that runs out of time delays no other.
	}
	available := min(remaining, maxUsualTimeCount*max(usualTime, minUsualTime))
	ratio := float64(available) / float64(maxCallTime+GetReplyAllowance(commitTime))
	return min(max((ratio-minRatio)/(fullRatio-minRatio), 0), 1)
}

// GetReplyAllowance returns the time from a posting within which nearly all calls have a reply, if the mean time of a call is callTime.
func GetReplyAllowance(callTime time.Duration) time.Duration { return callTime * 3 / 2 }

// GetOwnerStallTimeout returns how long a head that names slotCount slots must stay unchanged before their senders write it themselves.
// A live owner has polled twice in the shortest. The more senders there are, the more their races would delay an owner that is only late.
func GetOwnerStallTimeout(slotCount uint64) Timeout {
	const minTimeout = Timeout(3 * SlotPollInterval)
	return minTimeout + (MailboxTimeout-minTimeout)*Timeout(min(max(slotCount, 1), MaxSlotCount)-1)/(MaxSlotCount-1)
}

// GetYieldTimeout returns how long a head must stay unchanged before its isolated owner writes it again, after others have added revisionCount
// while it has yielded. A connected spare keeps writing, but begins with cold caches. If all peer traffic is cut, the spare stops once it is isolated too.
func GetYieldTimeout(revisionCount uint64) Timeout {
	if revisionCount < 2 {
		return Timeout(SlotPollInterval)
	}
	return SlotMemory
}

// GetSlotPollInterval returns the time between an owner's reads of each of slotCount slots that are in use. A few senders
// get a low latency. A whole fleet without peer traffic gets a bounded rate of GETs.
func GetSlotPollInterval(slotCount uint64) Interval {
	return min(SlotPollInterval*Interval(max(min(slotCount, MaxSlotCount), 6))/30, SlotPollInterval)
}

// IsLargeFleet reports whether memberCount members would overload the store if those that reach no peer downloaded the heads.
func IsLargeFleet(memberCount int) bool { return memberCount > MaxSlotCount }

// ArePostedRequestsCostly reports whether an owner that is not isolated opens the mailbox of a head with slotCount for calls. The sender of a
// request has its result sooner, but downloads the head and its nodes. That is affordable in a small fleet, or for a few senders.
func ArePostedRequestsCostly(slotCount uint64, memberCount int) bool {
	return IsLargeFleet(memberCount) && slotCount > MaxSlotCount/8
}
