// Package s3store implements objectstore.Store on Amazon S3 and compatible
// servers, with aws-sdk-go-v2.
//
// A PUT that may have been applied is never resent: it would fail its condition,
// and be mistaken for a PUT that was not applied.
package s3store

import (
	"context"
	"errors"
	"net/url"
	"strings"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger/internal/base/storehint"
	"github.com/nuvola-fleet/ledger/objectstore"
)

var errMissingETag = errors.New("response has no ETag")

// Store is an objectstore.Store that keeps its objects under one prefix of a
// bucket.
type Store struct {
	clients      []*bucketClient // One per endpoint.
	requestCount atomic.Uint64
	clock        serverClock
	settings     observedSettings
	bucket       string
	keyPrefix    string // Empty, or ends in '/'.
	// probes has, for each condition, the last probe that an endpoint has refused.
	probes [len(conditionHeaders)]atomic.Pointer[request]
}

var (
	_ objectstore.Store          = (*Store)(nil)
	_ objectstore.Clock          = (*Store)(nil)
	_ objectstore.BucketReporter = (*Store)(nil)
)

// GetTimeBounds implements objectstore.Clock, from the Date headers of responses.
func (s *Store) GetTimeBounds() (objectstore.TimeBounds, bool) {
	return s.clock.estimator.GetTimeBounds()
}

// GetObject implements objectstore.Store.
func (s *Store) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	if err := objectstore.ValidateName(name); err != nil {
		return objectstore.Object{}, err
	}
	if storehint.HasHint(ctx, storehint.ErasureEnd) && !s.isDirectoryBucket() { // A directory bucket has no versioning.
		if err := s.checkVersioning(ctx); err != nil {
			return objectstore.Object{}, err
		}
	}
	input := request{operation: operationGet, key: s.keyPrefix + name}
	if cachedETag != objectstore.NoETag {
		input.conditionHeader, input.conditionValue = "If-None-Match", string(cachedETag)
	}
	output, err := s.sendRequest(ctx, &input)
	object := objectstore.Object{Body: output.body, ETag: normalizeETag(output.header.Get("Etag"))}
	if err == nil && object.ETag == objectstore.NoETag {
		err = errMissingETag
	}
	if err == nil {
		err = verifyETag(output.header, object)
	}
	if err != nil {
		return objectstore.Object{}, s.translateError(operationGet, input.key, err)
	}
	return object, nil
}

// PutObject implements objectstore.Store.
func (s *Store) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	if err := objectstore.ValidateName(name); err != nil {
		return objectstore.NoETag, err
	}
	input := request{operation: operationPut, key: s.keyPrefix + name, body: body, conditionHeader: "If-Match", conditionValue: string(expectedETag)}
	if expectedETag == objectstore.NoETag {
		input.conditionHeader, input.conditionValue = "If-None-Match", "*"
	}
	output, err := s.sendRequest(ctx, &input)
	etag := normalizeETag(output.header.Get("Etag"))
	if err == nil && etag == objectstore.NoETag {
		err = errMissingETag
	}
	if err != nil {
		return objectstore.NoETag, s.translateError(operationPut, input.key, err)
	}
	return etag, nil
}

// ListObjects implements objectstore.Store.
func (s *Store) ListObjects(ctx context.Context, prefix, token string) (objectstore.ListPage, error) {
	if err := objectstore.ValidatePrefix(prefix); err != nil {
		return objectstore.ListPage{}, err
	}
	if s.isDirectoryBucket() {
		return s.listDirectoryBucket(ctx, prefix, token)
	}
	return s.listPage(ctx, prefix, token)
}

func (s *Store) isDirectoryBucket() bool { return s.clients[0].signingName == directorySigningName }

func (s *Store) listPage(ctx context.Context, prefix, token string) (objectstore.ListPage, error) {
	keyPrefix := s.keyPrefix + prefix
	input := request{operation: operationList, query: url.Values{"list-type": {"2"}, "prefix": {keyPrefix}}}
	if token != "" {
		input.query.Set("continuation-token", token)
	}
	var page objectstore.ListPage
	output, err := s.sendRequest(ctx, &input)
	if err == nil {
		page, err = decodeListing(output.body, s.keyPrefix)
	}
	if err != nil {
		return objectstore.ListPage{}, s.translateError(operationList, keyPrefix, err)
	}
	return page, nil
}

// normalizeETag returns the quoted form of etag. Some servers omit the quotes in
// listings, and an ETag must compare equal across GET, PUT and LIST.
func normalizeETag(etag string) objectstore.ETag {
	if etag == "" || strings.HasSuffix(etag, `"`) {
		return objectstore.ETag(etag)
	}
	return objectstore.ETag(`"` + etag + `"`)
}
