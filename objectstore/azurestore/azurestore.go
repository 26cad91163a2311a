// Package azurestore implements objectstore.Store on Azure Blob Storage, with the
// Azure SDK. Package storeurl does not import it, so that a program that uses
// only S3 does not link that SDK.
//
// The SDK's retries are disabled for every request: a repeated PUT would fail its
// condition, and be mistaken for a PUT that was not applied.
package azurestore

import (
	"bytes"
	"context"
	"crypto/fips140"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"github.com/nuvola-fleet/ledger/internal/base/storehint"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/internal/guard"
)

var errIncompleteResponse = errors.New("response has no ETag, name or size")

// Store is an objectstore.Store that keeps its objects as block blobs under one
// prefix of a container.
type Store struct {
	objectstore.ClockEstimator

	client    *container.Client
	keyPrefix string // Empty, or ends in '/'.
	versions  *guard.VersionDetector
	// signingClock is nil for the client of a caller, whose signing time the SDK lets nobody else set.
	signingClock *guard.SigningClock
}

var (
	_ objectstore.Store          = (*Store)(nil)
	_ objectstore.Clock          = (*Store)(nil)
	_ objectstore.BucketReporter = (*Store)(nil)
)

// NewStoreFromClient returns the store under prefix, which may be empty, of the container of client.
// It sends no request, and accepts no response from the target of a redirect.
func NewStoreFromClient(client *container.Client, prefix string) (*Store, error) {
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		if err := objectstore.ValidateName(prefix); err != nil {
			return nil, fmt.Errorf("prefix: %w", err)
		}
		prefix += "/"
	}
	store := &Store{client: client, keyPrefix: prefix}
	store.versions = guard.NewVersionDetector(store.listVersionPage)
	return store, nil
}

// GetBucketSettings implements objectstore.BucketReporter. No response announces a lifecycle rule.
func (s *Store) GetBucketSettings() objectstore.BucketSettings {
	return objectstore.BucketSettings{IsVersioned: s.versions.IsVersioned()}
}

// GetObject implements objectstore.Store.
func (s *Store) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	if err := objectstore.ValidateName(name); err != nil {
		return objectstore.Object{}, err
	}
	if endedAt, isErasureEnd := storehint.GetHintTime(ctx, storehint.ErasureEnd); isErasureEnd {
		// No other response shows soft delete, so an earlier listing proves nothing about this erasure.
		if err := s.versions.ScanVersions(ctx, endedAt); err != nil {
			return objectstore.Object{}, err
		}
	}
	var conditions blob.ModifiedAccessConditions
	if cachedETag != objectstore.NoETag {
		conditions.IfNoneMatch = new(azcore.ETag(cachedETag))
	}
	var object objectstore.Object
	err := s.sendRequest(ctx, http.MethodGet, name, func(ctx context.Context) error {
		output, err := s.client.NewBlobClient(s.keyPrefix+name).DownloadStream(ctx,
			&blob.DownloadStreamOptions{AccessConditions: &blob.AccessConditions{ModifiedAccessConditions: &conditions}})
		if output.Body != nil {
			defer output.Body.Close()
		}
		switch {
		case err != nil:
			return err
		case output.ETag == nil:
			return errIncompleteResponse
		}
		object.ETag = normalizeETag(*output.ETag)
		object.Body, err = io.ReadAll(output.Body)
		return err
	})
	if err != nil {
		return objectstore.Object{}, err
	}
	return object, nil
}

// PutObject implements objectstore.Store, with one Put Blob request.
func (s *Store) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	if err := objectstore.ValidateName(name); err != nil {
		return objectstore.NoETag, err
	}
	conditions := blob.ModifiedAccessConditions{IfMatch: new(azcore.ETag(expectedETag))}
	if expectedETag == objectstore.NoETag {
		conditions = blob.ModifiedAccessConditions{IfNoneMatch: new(azcore.ETagAny)}
	}
	etag := objectstore.NoETag
	err := s.sendRequest(ctx, http.MethodPut, name, func(ctx context.Context) error {
		output, err := s.client.NewBlockBlobClient(s.keyPrefix+name).Upload(ctx, streaming.NopCloser(bytes.NewReader(body)),
			&blockblob.UploadOptions{TransactionalValidation: computeChecksum(ctx, body), AccessConditions: &blob.AccessConditions{ModifiedAccessConditions: &conditions}})
		if err != nil {
			return err
		}
		if output.ETag == nil {
			return errIncompleteResponse
		}
		etag = normalizeETag(*output.ETag)
		return nil
	})
	return etag, err
}

// computeChecksum prefers MD5, the only checksum that Azurite verifies. FIPS mode forbids it.
func computeChecksum(ctx context.Context, body []byte) blob.TransferValidationType {
	if fips140.Enabled() {
		return blob.TransferValidationTypeComputeCRC64()
	}
	digest := storehint.GetDigests(ctx, body).GetMD5()
	return blob.TransferValidationTypeMD5(digest[:])
}

// ListObjects implements objectstore.Store.
func (s *Store) ListObjects(ctx context.Context, prefix, token string) (objectstore.ListPage, error) {
	if err := objectstore.ValidatePrefix(prefix); err != nil {
		return objectstore.ListPage{}, err
	}
	items, nextToken, err := s.listBlobs(ctx, prefix, token, container.ListBlobsInclude{})
	if err != nil {
		return objectstore.ListPage{}, err
	}
	page := objectstore.ListPage{NextToken: nextToken}
	for _, item := range items {
		if item.Name == nil || item.Properties == nil || item.Properties.ETag == nil || item.Properties.ContentLength == nil {
			return objectstore.ListPage{}, fmt.Errorf("LIST blob %q: %w", s.keyPrefix+prefix, errIncompleteResponse)
		}
		// Other tools create blobs whose names are not object names, such as "directory/".
		if name := strings.TrimPrefix(*item.Name, s.keyPrefix); objectstore.ValidateName(name) == nil {
			page.Objects = append(page.Objects, objectstore.ObjectInfo{Name: name, ETag: normalizeETag(*item.Properties.ETag), Size: *item.Properties.ContentLength})
		}
	}
	return page, nil
}

// listVersionPage finds versions, which outlive the account's versioning, and snapshots. With soft delete, each overwrite leaves a deleted snapshot.
func (s *Store) listVersionPage(ctx context.Context, token string) (guard.VersionPage, error) {
	items, nextToken, err := s.listBlobs(ctx, "", token, container.ListBlobsInclude{Versions: true, Snapshots: true, Deleted: true})
	return guard.VersionPage{NextToken: nextToken, HasVersions: slices.ContainsFunc(items, func(item *container.BlobItem) bool {
		return getValue(item.VersionID) != "" || getValue(item.Snapshot) != "" || getValue(item.Deleted)
	})}, err
}

func (s *Store) listBlobs(ctx context.Context, prefix, token string, include container.ListBlobsInclude) (items []*container.BlobItem, nextToken string, err error) {
	options := container.ListBlobsFlatOptions{Prefix: new(s.keyPrefix + prefix), Include: include}
	if token != "" {
		options.Marker = &token
	}
	err = s.sendRequest(ctx, "LIST", prefix, func(ctx context.Context) error {
		output, err := s.client.NewListBlobsFlatPager(&options).NextPage(ctx)
		if err != nil {
			return err
		}
		if output.Segment == nil {
			return errIncompleteResponse
		}
		items, nextToken = output.Segment.BlobItems, getValue(output.NextMarker)
		return nil
	})
	return items, nextToken, err
}

// getValue returns the zero value for an element that a response omits.
func getValue[Value string | bool](element *Value) (value Value) {
	if element != nil {
		value = *element
	}
	return value
}

// normalizeETag returns the quoted form of etag. Listings omit the quotes.
func normalizeETag(etag azcore.ETag) objectstore.ETag {
	return objectstore.ETag(`"` + strings.Trim(string(etag), `"`) + `"`)
}
