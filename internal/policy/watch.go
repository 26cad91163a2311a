package policy

import "time"

// Subscriptions. See journal/subscriptions.md.
const (
	// SubscriptionRenewal is the least time between an instance's renewals of its subscriptions to one slice.
	SubscriptionRenewal = 2 * time.Second
	// minRenewalSpacing is the least mean time between two renewals of an instance, and SubscriptionCallInterval the least between any updates of its waits.
	minRenewalSpacing        = 50 * time.Millisecond
	SubscriptionCallInterval = 10 * time.Millisecond
	// SubscriptionCheckInterval is how often an instance checks, without a call, whether a slice has moved.
	SubscriptionCheckInterval = 250 * time.Millisecond
	// IdleSubscriptionTimeout is how long a subscription and its last version outlast their use. A caller that has been woken usually waits again.
	IdleSubscriptionTimeout = 2 * time.Second
	// RelocationTimeout is how long subscriptions wait for the end of a merge.
	RelocationTimeout = Timeout(time.Second)
	// MaxWaitReadCount bounds the first reads of an instance's waits that run at once, and separately the reads of its woken waits.
	MaxWaitReadCount = 48
	// NotificationInterval is the shortest time between two comparisons of a slice with its subscriptions.
	NotificationInterval = 50 * time.Millisecond
	// NotificationReplyDelay is how long an instance holds the reply to a notification. The next one from that slice waits for it.
	NotificationReplyDelay = 40 * time.Millisecond
	// NotificationTimeout is the time after which a failed notification is repeated, also in the reply to a renewal.
	NotificationTimeout = 500 * time.Millisecond
)

// GetRenewalInterval returns the time between the renewals of each of an instance's sliceCount subscribed
// slices. It bounds the delay of a wake-up if a replica fails, and no other call shows that to the instance.
func GetRenewalInterval(sliceCount int) time.Duration {
	return max(SubscriptionRenewal, time.Duration(sliceCount)*minRenewalSpacing)
}

// GetSubscriptionExpiry returns how long a replica keeps subscriptions that are not renewed.
func GetSubscriptionExpiry(renewalInterval time.Duration) time.Duration { return 3 * renewalInterval }
