package s3store

import (
	"context"
	"encoding/xml"
	"errors"
	"net/url"
	"slices"

	"github.com/nuvola-fleet/ledger/objectstore"
)

// versionPage is a ListObjectVersions response.
type versionPage struct {
	IsTruncated     bool
	KeyMarker       string   `xml:"NextKeyMarker"`
	VersionIDMarker string   `xml:"NextVersionIdMarker"`
	VersionIDs      []string `xml:"Version>VersionId"`
}

// checkSuspendedVersioning sets isVersioned if versioning is suspended and the prefix may still have object versions,
// which no other response shows. It lists them once per Store, and a call that follows a timeout continues the listing.
func (s *Store) checkSuspendedVersioning(ctx context.Context) error {
	var versioning struct{ Status string }
	err := s.getBucketDocument(ctx, url.Values{"versioning": {""}}, &versioning)
	if errors.Is(err, objectstore.ErrRejected) { // The server has no versioning, or the credentials lack s3:GetBucketVersioning.
		return nil
	}
	for err == nil && versioning.Status == "Suspended" && !s.settings.isVersioned.Load() {
		query, last, next := url.Values{"versions": {""}, "prefix": {s.keyPrefix}}, s.settings.lastVersionPage.Load(), &versionPage{}
		if last != nil && !last.IsTruncated {
			return nil
		} else if last != nil {
			query["key-marker"], query["version-id-marker"] = []string{last.KeyMarker}, []string{last.VersionIDMarker}
		}
		switch err = s.getBucketDocument(ctx, query, next); {
		case errors.Is(err, objectstore.ErrRejected) || slices.ContainsFunc(next.VersionIDs, isVersionID):
			s.settings.isVersioned.Store(true)
			return nil
		case err == nil:
			s.settings.lastVersionPage.CompareAndSwap(last, next)
		}
	}
	return err
}

// getBucketDocument decodes the response to a GET of the bucket with query into document.
func (s *Store) getBucketDocument(ctx context.Context, query url.Values, document any) error {
	output, err := s.sendRequest(ctx, &request{operation: operationList, query: query})
	if err == nil {
		err = xml.Unmarshal(output.body, document)
	}
	if err != nil {
		return s.translateError(operationList, s.keyPrefix, err)
	}
	return nil
}
