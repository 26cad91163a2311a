package storeio

import "github.com/nuvola-fleet/ledger/objectstore"

// GetBucketSettings returns what the store's replies have shown of its configuration.
func (c *Client) GetBucketSettings() objectstore.BucketSettings {
	return objectstore.GetBucketSettings(c.store)
}

// LogBucketExpiration logs an error, once, if the store has announced a lifecycle rule that deletes objects.
func (c *Client) LogBucketExpiration() {
	if expiration := c.GetBucketSettings().Expiration; expiration != "" && !c.hasLoggedExpiration.Swap(true) {
		c.Settings.Logger.Error("a lifecycle rule of the bucket will delete objects that the database needs; remove the rule", "expiration", expiration)
	}
}
