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
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"github.com/nuvola-fleet/ledger/objectstore"
)

var errIncompleteResponse = errors.New("response has no ETag, name or size")

// Store is an objectstore.Store that keeps its objects as block blobs under one
// prefix of a container.
type Store struct {
	objectstore.ClockEstimator

	client      *container.Client
	keyPrefix   string // Empty, or ends in '/'.
	isVersioned atomic.Bool
}

var (
	_ objectstore.Store          = (*Store)(nil)
	_ objectstore.Clock          = (*Store)(nil)
	_ objectstore.BucketReporter = (*Store)(nil)
)

// NewStoreFromClient returns the store under prefix, which may be empty, of the container of client.
// It sends no request.
func NewStoreFromClient(client *container.Client, prefix string) (*Store, error) {
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		if err := objectstore.ValidateName(prefix); err != nil {
			return nil, fmt.Errorf("prefix: %w", err)
		}
		prefix += "/"
	}
	return &Store{client: client, keyPrefix: prefix}, nil
}

// GetBucketSettings implements objectstore.BucketReporter. No response announces a lifecycle rule or soft delete.
func (s *Store) GetBucketSettings() objectstore.BucketSettings {
	return objectstore.BucketSettings{IsVersioned: s.isVersioned.Load()}
}

// GetObject implements objectstore.Store.
func (s *Store) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	if err := objectstore.ValidateName(name); err != nil {
		return objectstore.Object{}, err
	}
	var conditions blob.ModifiedAccessConditions
	if cachedETag != objectstore.NoETag {
		conditions.IfNoneMatch = new(azcore.ETag(cachedETag))
	}
	var object objectstore.Object
	var response *http.Response
	err := s.sendRequest(ctx, http.MethodGet, name, &response, func(ctx context.Context) error {
		output, err := s.client.NewBlobClient(s.keyPrefix+name).DownloadStream(ctx,
			&blob.DownloadStreamOptions{AccessConditions: &blob.AccessConditions{ModifiedAccessConditions: &conditions}})
		if output.Body != nil {
			defer output.Body.Close()
		}
		switch {
		case response != nil && response.StatusCode == http.StatusNotModified:
			return objectstore.ErrNotModified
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
	err := s.sendRequest(ctx, http.MethodPut, name, new(*http.Response), func(ctx context.Context) error {
		output, err := s.client.NewBlockBlobClient(s.keyPrefix+name).Upload(ctx, streaming.NopCloser(bytes.NewReader(body)),
			&blockblob.UploadOptions{AccessConditions: &blob.AccessConditions{ModifiedAccessConditions: &conditions}})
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

// ListObjects implements objectstore.Store.
func (s *Store) ListObjects(ctx context.Context, prefix, token string) (objectstore.ListPage, error) {
	if err := objectstore.ValidatePrefix(prefix); err != nil {
		return objectstore.ListPage{}, err
	}
	options := container.ListBlobsFlatOptions{Prefix: new(s.keyPrefix + prefix)}
	if token != "" {
		options.Marker = &token
	}
	var page objectstore.ListPage
	err := s.sendRequest(ctx, "LIST", prefix, new(*http.Response), func(ctx context.Context) error {
		output, err := s.client.NewListBlobsFlatPager(&options).NextPage(ctx)
		if err != nil {
			return err
		}
		if output.Segment == nil {
			return errIncompleteResponse
		}
		for _, item := range output.Segment.BlobItems {
			if item.Name == nil || item.Properties == nil || item.Properties.ETag == nil || item.Properties.ContentLength == nil {
				return errIncompleteResponse
			}
			page.Objects = append(page.Objects, objectstore.ObjectInfo{
				Name: strings.TrimPrefix(*item.Name, s.keyPrefix), ETag: normalizeETag(*item.Properties.ETag), Size: *item.Properties.ContentLength,
			})
		}
		if output.NextMarker != nil {
			page.NextToken = *output.NextMarker
		}
		return nil
	})
	if err != nil {
		return objectstore.ListPage{}, err
	}
	return page, nil
}

// sendRequest calls send with a context that disables retries and assigns the HTTP response to *response.
func (s *Store) sendRequest(ctx context.Context, operation, name string, response **http.Response, send func(context.Context) error) error {
	sentAt := time.Now()
	err := send(policy.WithCaptureResponse(policy.WithRetryOptions(ctx, policy.RetryOptions{MaxRetries: -1}), response))
	if *response != nil {
		header := (*response).Header
		if serverTime, err := http.ParseTime(header.Get("Date")); err == nil {
			s.RecordReply(sentAt, serverTime, time.Second)
		}
		if operation == http.MethodPut && err == nil {
			s.isVersioned.Store(header.Get("X-Ms-Version-Id") != "")
		}
	}
	if err != nil {
		return fmt.Errorf("%s blob %q: %w", operation, s.keyPrefix+name, translateError(operation, err))
	}
	return nil
}

// translateError maps a response to an error of package objectstore. It omits the request's URL, which can contain a signature.
func translateError(operation string, err error) error {
	failure, isResponse := errors.AsType[*azcore.ResponseError](err)
	if !isResponse {
		return removeURL(err)
	}
	cause, status, code := errors.New("server error"), failure.StatusCode, bloberror.Code(failure.ErrorCode)
	switch {
	case operation == http.MethodPut && (code == bloberror.ConditionNotMet || code == bloberror.BlobAlreadyExists || code == bloberror.BlobNotFound):
		cause = objectstore.ErrPreconditionFailed
	case operation == http.MethodGet && code == bloberror.BlobNotFound:
		cause = objectstore.ErrNotFound
	case status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests:
		cause = objectstore.ErrThrottled
	case code != "" && status >= http.StatusBadRequest && status < http.StatusInternalServerError && status != http.StatusRequestTimeout:
		cause = objectstore.ErrRejected // A response without a code is from a proxy, and proves nothing about a PUT.
	}
	return fmt.Errorf("%w: HTTP %d %s", cause, status, code)
}

// normalizeETag returns the quoted form of etag. Listings omit the quotes.
func normalizeETag(etag azcore.ETag) objectstore.ETag {
	return objectstore.ETag(`"` + strings.Trim(string(etag), `"`) + `"`)
}
