package policy

import "time"

const (
	// InboxInterval is between an owner's reads of a busy head's inboxes from InboxMemory after
	// the last request in them. That costs 3% of the head's PUTs. All polls of a mailbox follow from it.
	InboxInterval = Interval(150 * time.Millisecond)
	// InboxMemory is also how long a request stays in an inbox, and how long an owner reads one that the head no longer names.
	InboxMemory = Timeout(time.Second)
	// MailboxTimeout is the age of its reply object from which a mailbox counts as closed.
	MailboxTimeout = 3 * InboxMemory
	// MaxInboxCount bounds the inboxes of one head.
	MaxInboxCount = 64
)

// GetMinInboxRevisionRate returns the PUTs per second from which a second writer loses most races for a head.
func GetMinInboxRevisionRate(roundTrip time.Duration) float64 { return ScaleRate(8, roundTrip) }

// GetMailboxOpeningTimeout returns for how long after its last reply one of memberCount members waits for a mailbox to open, because
// the owner may detect its isolation later. The more members there are, the more it costs if all read the heads meanwhile.
func GetMailboxOpeningTimeout(memberCount int) Timeout {
	return MailboxTimeout * Timeout(min(memberCount, MaxInboxCount)) / MaxInboxCount
}

// GetInboxCount returns how many inboxes take writeRate PUTs per second with few lost races.
func GetInboxCount(writeRate float64, roundTrip time.Duration) uint64 {
	return min(1+uint64(writeRate/ScaleRate(2.5, roundTrip)), MaxInboxCount)
}

// GetInboxInterval returns the time between an owner's reads of each of inboxCount inboxes that are in use. A few senders
// get a low latency. A whole fleet without peer traffic gets a bounded rate of GETs.
func GetInboxInterval(inboxCount uint64) Interval {
	return min(InboxInterval*Interval(max(min(inboxCount, MaxInboxCount), 6))/30, InboxInterval)
}

// AreInboxesCostly reports whether an owner that is not isolated opens the mailbox of a head with inboxCount. The sender to an
// inbox has its result sooner, but downloads the head and its nodes. That is affordable in a small fleet, or for a few senders.
func AreInboxesCostly(inboxCount uint64, memberCount int) bool {
	return memberCount > MaxInboxCount && inboxCount > MaxInboxCount/8
}
