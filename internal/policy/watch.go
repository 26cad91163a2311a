package policy

import "time"

// Waits and subscriptions. See journal/subscriptions.md.
const (
	// SubscriptionRenewal is the least time between an instance's renewals of its subscriptions to one slice. It is the delay that a
	// failure may add to a wake-up, so it also bounds the other steps of a subscription, and how long an unused one lasts.
	SubscriptionRenewal = 2 * time.Second
	// minRenewalSpacing is the least mean time between two renewals of an instance.
	minRenewalSpacing = 50 * time.Millisecond
	// MaxWaitRunCount bounds the closures of an instance's new waits that run at once, and separately those of its woken waits. One call reads as many keys for them.
	MaxWaitRunCount = 32
	// MaxWaitReadCount bounds those calls, and the closures that block until one ends.
	MaxWaitReadCount = MaxWaitRunCount / 2
	// NotificationInterval is the time for which one slice's changes, or one instance's new subscriptions to it, are collected for one message.
	NotificationInterval = 50 * time.Millisecond
	// NotificationTimeout is the time after which a notification or a read counts as stalled. An instance checks as often, without a call, whether a slice has moved.
	NotificationTimeout = 500 * time.Millisecond
)

// GetRenewalInterval returns the time between the renewals of each of an instance's sliceCount subscribed
// slices. It bounds the delay of a wake-up if a replica fails, and no other call shows that to the instance.
func GetRenewalInterval(sliceCount int) time.Duration {
	return max(SubscriptionRenewal, time.Duration(sliceCount)*minRenewalSpacing)
}

// GetSubscriptionExpiry returns how long a replica keeps subscriptions that are not renewed.
func GetSubscriptionExpiry(renewalInterval time.Duration) time.Duration { return 3 * renewalInterval }
