// Package objectstore defines the storage interface that Ledger requires:
// whole-object GET, LIST and conditional PUT. There is no DELETE.
//
// An implementation sends each call once. Ledger owns timeouts, retries,
// hedging and backoff.
package objectstore

import (
	"context"
	"errors"
)

// ETag identifies one content of an object. It is opaque, and equal bodies may
// have equal ETags.
type ETag string

// NoETag is the ETag of an object that does not exist.
const NoETag ETag = ""

// Object is the content of one object.
type Object struct {
	Body []byte
	ETag ETag
}

// ObjectInfo is one entry of a listing.
type ObjectInfo struct {
	Name string
	ETag ETag
	Size int64
}

// ListPage is one page of a listing, in ascending order of name.
type ListPage struct {
	Objects []ObjectInfo
	// NextToken continues the listing. It is empty on the last page. A page may
	// be short, or empty, and still have a NextToken.
	NextToken string
}

// Store is an object store that is linearizable per object. Its methods are
// safe for concurrent use and return promptly when ctx ends.
//
// Names consist of ASCII letters, digits, '-', '_', '.' and '/' separators. No
// name is a directory prefix of another name.
type Store interface {
	// GetObject returns the object, or ErrNotFound. If cachedETag is not NoETag
	// and is the current ETag, it may return ErrNotModified instead of the body.
	// The caller does not modify the returned body.
	GetObject(ctx context.Context, name string, cachedETag ETag) (Object, error)

	// PutObject stores body durably if the object's ETag is expectedETag, and
	// returns the new ETag. NoETag requires that the object does not exist.
	// It returns ErrPreconditionFailed if the condition is false. After any
	// other error but ErrRejected the PUT may have been applied, or may be later.
	// Neither the caller nor the store modifies body, also after the call.
	PutObject(ctx context.Context, name string, body []byte, expectedETag ETag) (ETag, error)

	// ListObjects returns one page of the objects whose names start with prefix.
	// token is empty for the first page. A listing is not a snapshot.
	ListObjects(ctx context.Context, prefix, token string) (ListPage, error)
}

// Errors of a Store, to be tested with errors.Is. Ledger treats every other
// error as transient, with an unknown effect.
var (
	// ErrNotFound means that the object does not exist.
	ErrNotFound = errors.New("object not found")
	// ErrNotModified means that the object still has cachedETag (HTTP 304).
	ErrNotModified = errors.New("object not modified")
	// ErrPreconditionFailed means that this PUT was not applied, because the
	// object's ETag was not expectedETag (HTTP 412, or 404 for If-Match).
	ErrPreconditionFailed = errors.New("precondition failed")
	// ErrConcurrentWrite means that the PUT raced with another conditional PUT
	// (HTTP 409). It says nothing about the object's state.
	ErrConcurrentWrite = errors.New("concurrent conditional write")
	// ErrThrottled means that the store asks the caller to back off (HTTP 503).
	ErrThrottled = errors.New("store is throttling requests")
	// ErrRejected means that a retry cannot succeed: invalid credentials, a
	// missing permission or bucket, or an invalid request. A rejected PUT has
	// not been applied and never will be.
	ErrRejected = errors.New("store rejected the request")
)
