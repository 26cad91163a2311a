package objectstore

// BucketSettings is what the replies of a store have shown of its configuration.
type BucketSettings struct {
	// Expiration is the last announcement that a lifecycle rule will delete an object, or "".
	// Such a rule destroys a database, whose oldest objects are still in use.
	Expiration string
	// IsVersioned means that the store keeps the previous content of an overwritten object.
	IsVersioned bool
}

// BucketReporter is an optional interface of a Store. A Store that wraps another
// one should implement it by calling GetBucketSettings on the inner Store.
type BucketReporter interface {
	// GetBucketSettings sends no request.
	GetBucketSettings() BucketSettings
}

// GetBucketSettings returns the zero value if store is not a BucketReporter.
func GetBucketSettings(store Store) BucketSettings {
	if reporter, isReporter := store.(BucketReporter); isReporter {
		return reporter.GetBucketSettings()
	}
	return BucketSettings{}
}
