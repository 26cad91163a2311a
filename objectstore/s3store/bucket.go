package s3store

import (
	"net/http"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/internal/guard"
)

// observedSettings accumulates objectstore.BucketSettings from response headers.
type observedSettings struct {
	expiration atomic.Pointer[string]
	versions   *guard.VersionDetector
}

// isVersionID is false for an object that was written without versioning.
func isVersionID(id string) bool { return id != "" && id != "null" }

func (o *observedSettings) recordHeader(header http.Header) {
	// A directory bucket sends "NotImplemented" instead of a rule.
	if expiration := header.Get("X-Amz-Expiration"); expiration != "" && expiration != "NotImplemented" {
		o.expiration.Store(new(expiration))
	}
	if isVersionID(header.Get("X-Amz-Version-Id")) {
		o.versions.RecordVersion()
	}
}

// GetBucketSettings implements objectstore.BucketReporter.
func (s *Store) GetBucketSettings() objectstore.BucketSettings {
	settings := objectstore.BucketSettings{IsVersioned: s.settings.versions.IsVersioned()}
	if expiration := s.settings.expiration.Load(); expiration != nil {
		settings.Expiration = *expiration
	}
	return settings
}
