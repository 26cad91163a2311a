package policy

import "time"

const (
	// SubscriptionRenewal is the time between an instance's calls for its subscriptions to one
	// head. It bounds the delay of a wake-up after a lost notification or a change of owner.
	SubscriptionRenewal = 2 * time.Second
	// SubscriptionExpiry is how long an owner keeps subscriptions that are not renewed.
	SubscriptionExpiry = 3 * SubscriptionRenewal
	// NotificationInterval is the shortest time between an owner's comparisons of its cached head with the subscriptions.
	NotificationInterval = 50 * time.Millisecond
)
