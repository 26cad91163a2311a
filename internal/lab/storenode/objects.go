package storenode

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/disk"
)

const (
	maxObjectSize = 32 << 20
	maxNameSize   = 1024
)

var errNoSuchKey = &s3Error{http.StatusNotFound, "NoSuchKey", "The object does not exist."}

// splitPath reads a path-style S3 address.
func splitPath(request *http.Request) (bucket, name string) {
	bucket, name, _ = strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	return bucket, name
}

// parseRequest refuses what the stand-in would otherwise misread: a subresource
// such as ?acl or ?uploadId, a copy, or a range read.
func (n *node) parseRequest(request *http.Request) (operation, *s3Error) {
	bucket, name := splitPath(request)
	if bucket != control.Bucket && bucket != control.DirectoryBucket {
		return operation{}, &s3Error{http.StatusNotFound, "NoSuchBucket", "The buckets are " + control.Bucket + " and " + control.DirectoryBucket + "."}
	}
	query := request.URL.Query()
	query.Del("x-id") // The AWS SDK names the operation in it.
	if name == "" && request.Method == http.MethodGet {
		return n.parseList(bucket, query)
	}
	if failure := validateName(name); failure != nil {
		return operation{}, failure
	}
	switch {
	case name == "" || len(query) > 0:
		return operation{}, newNotImplementedError("An operation on a bucket or a subresource")
	case request.Header.Get("Range") != "" || request.Header.Get("X-Amz-Copy-Source") != "":
		return operation{}, newNotImplementedError("A range read or a copy")
	case request.Method == http.MethodGet:
		return n.parseGet(request, name)
	case request.Method == http.MethodPut:
		return n.parsePut(request, name)
	default:
		return operation{}, &s3Error{http.StatusMethodNotAllowed, "MethodNotAllowed", "The store has only GET, LIST and PUT."}
	}
}

func validateName(name string) *s3Error {
	if len(name) > maxNameSize {
		return &s3Error{http.StatusBadRequest, "KeyTooLongError", fmt.Sprintf("The name has %d bytes; the limit is %d.", len(name), maxNameSize)}
	}
	if !utf8.ValidString(name) || strings.ContainsFunc(name, func(character rune) bool {
		return unicode.IsControl(character) || character == 0xfffe || character == 0xffff // XML cannot carry them.
	}) {
		return newInvalidArgumentError("A name must be UTF-8 without control characters.")
	}
	return nil
}

func formatETag(digest disk.Digest) string { return `"` + hex.EncodeToString(digest[:]) + `"` }

// parseETag returns the zero Digest, which matches no body, for a foreign ETag.
func parseETag(etag string) disk.Digest {
	decoded, err := hex.DecodeString(strings.Trim(etag, `"`))
	if err != nil || len(decoded) != len(disk.Digest{}) {
		return disk.Digest{}
	}
	return disk.Digest(decoded)
}

func (n *node) parseGet(request *http.Request, name string) (operation, *s3Error) {
	if request.Header.Get("If-Match") != "" {
		return operation{}, newNotImplementedError("If-Match on a GET")
	}
	cachedDigest := parseETag(request.Header.Get("If-None-Match"))
	return operation{name: name, execute: func(ctx context.Context, effectTime time.Time, _ bool) reply {
		object, err := n.store.GetObject(ctx, name, cachedDigest, effectTime)
		switch {
		case err != nil:
			return newStoreErrorReply(err)
		case !object.Version.Exists():
			return newErrorReply(errNoSuchKey)
		case object.Version.Digest == cachedDigest:
			return reply{status: http.StatusNotModified, etag: formatETag(cachedDigest)}
		default:
			return reply{
				status: http.StatusOK, etag: formatETag(object.Version.Digest),
				contentType: "application/octet-stream", body: object.Body,
			}
		}
	}}, nil
}

func (n *node) parsePut(request *http.Request, name string) (operation, *s3Error) {
	put := &disk.Put{Name: name}
	switch ifMatch, ifNoneMatch := request.Header.Get("If-Match"), request.Header.Get("If-None-Match"); {
	case ifNoneMatch == "*" && ifMatch == "":
		put.Condition = disk.IfAbsent
	case ifNoneMatch != "":
		return operation{}, newNotImplementedError("If-None-Match with an ETag, or with If-Match, on a PUT")
	case ifMatch != "":
		put.Condition, put.ExpectedDigest = disk.IfMatch, parseETag(ifMatch)
	}
	var failure *s3Error
	if put.Body, failure = readBody(request); failure != nil {
		return operation{}, failure
	}
	put.Digest = disk.ComputeDigest(put.Body)
	return operation{name: name, bodySize: len(put.Body), execute: func(ctx context.Context, effectTime time.Time, isRealistic bool) reply {
		result, err := n.store.PutObject(ctx, put, effectTime)
		switch {
		case err != nil:
			return newStoreErrorReply(err)
		case result.IsWritten:
			return reply{status: http.StatusOK, etag: formatETag(put.Digest)}
		case !result.DidExist:
			return newErrorReply(errNoSuchKey)
		case result.HasRaced && isRealistic:
			return newErrorReply(&s3Error{http.StatusConflict, "ConditionalRequestConflict", "Another write to the object was in progress."})
		default:
			return newErrorReply(&s3Error{http.StatusPreconditionFailed, "PreconditionFailed", "The condition does not hold."})
		}
	}}, nil
}

func readBody(request *http.Request) ([]byte, *s3Error) {
	if request.ContentLength < 0 {
		return nil, &s3Error{http.StatusLengthRequired, "MissingContentLength", "A PUT requires Content-Length."}
	}
	if request.ContentLength > maxObjectSize {
		return nil, &s3Error{
			http.StatusBadRequest, "EntityTooLarge",
			fmt.Sprintf("The body has %d bytes; the limit is %d.", request.ContentLength, maxObjectSize),
		}
	}
	body := make([]byte, request.ContentLength)
	if _, err := io.ReadFull(request.Body, body); err != nil {
		return nil, &s3Error{http.StatusBadRequest, "IncompleteBody", "The body is shorter than Content-Length."}
	}
	return body, verifyPayload(request, body)
}
