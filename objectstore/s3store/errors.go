package s3store

import (
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/internal/guard"
)

type operation string

const (
	operationGet           operation = "GET"
	operationPut           operation = "PUT"
	operationList          operation = "LIST"
	operationCreateSession operation = "CreateSession"
	operationGetVersioning operation = "GetBucketVersioning"
	operationListVersions  operation = "ListObjectVersions"
)

// requiredPermissions holds the IAM actions that each operation needs.
var requiredPermissions = map[operation]string{
	operationGet:           "s3:GetObject, and s3:ListBucket to report a missing object",
	operationPut:           "s3:PutObject, and s3:GetObject to evaluate If-Match; a bucket policy may also require the encryption setting",
	operationList:          "s3:ListBucket",
	operationCreateSession: "s3express:CreateSession; a bucket policy may also require the encryption setting",
	operationGetVersioning: "s3:GetBucketVersioning",
	operationListVersions:  "s3:GetBucketVersioning, and s3:ListBucketVersions if the bucket has had versioning",
}

// responseError is a response that reports a failure.
type responseError struct {
	statusCode int
	// Code, Message and RequestID are empty if the body is not an S3 error document.
	Code      string
	Message   string
	RequestID string `xml:"RequestId"`
	// serverTime and bucketRegion are zero unless the header has them.
	serverTime   time.Time
	bucketRegion string
}

func newResponseError(output response, serverTime time.Time) *responseError {
	failure := &responseError{}
	if len(output.body) > 0 && xml.Unmarshal(output.body, failure) != nil {
		failure = &responseError{}
	}
	failure.statusCode, failure.serverTime, failure.bucketRegion = output.statusCode, serverTime, output.header.Get("X-Amz-Bucket-Region")
	return failure
}

func (e *responseError) Error() string {
	return fmt.Sprintf("HTTP status %d, code %q, message %q, request ID %q", e.statusCode, e.Code, e.Message, e.RequestID)
}

// translateError is classifyError with the name of the object.
func (s *Store) translateError(operation operation, key string, err error) error {
	if err = classifyError(operation, err); errors.Is(err, objectstore.ErrNotModified) {
		return err
	}
	return fmt.Errorf("%s s3://%s/%s: %w", operation, s.bucket, key, err)
}

// classifyError wraps err in the objectstore error that it proves.
func classifyError(operation operation, err error) error {
	var statusCode int
	var errorCode, bucketRegion string
	if failure, matches := errors.AsType[*responseError](err); matches {
		statusCode, errorCode, bucketRegion = failure.statusCode, failure.Code, failure.bucketRegion
	} else if guard.IsEndpointInvalid(err) {
		err = fmt.Errorf("%w (check the endpoint, and set AWS_CA_BUNDLE for a private certificate authority): %w", objectstore.ErrRejected, err)
	}
	if statusCode == http.StatusNotModified && operation == operationGet {
		return objectstore.ErrNotModified
	}
	switch kind := classifyResponse(operation, statusCode, errorCode); {
	case kind == nil:
	case errors.Is(kind, objectstore.ErrRejected):
		err = fmt.Errorf("%w%s: %w", kind, describeRejection(operation, statusCode, errorCode, bucketRegion), err)
	case errors.Is(kind, objectstore.ErrThrottled):
		err = fmt.Errorf("%w: %w", kind, err)
	default:
		err = kind // A normal outcome, to which the server's message adds nothing.
	}
	return err
}

// classifyResponse returns the objectstore error for an S3 error response, or
// nil if the error is transient and the effect of the request is unknown.
func classifyResponse(operation operation, statusCode int, errorCode string) error {
	switch errorCode {
	case "RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch", "OperationAborted", "RequestTimeTooSkewed":
		// A new request has a new transmission and signing time.
		return nil
	case "SlowDown", "KMS.ThrottlingException", "ThrottlingException":
		return objectstore.ErrThrottled
	}
	switch {
	// Only NoSuchKey proves absence. Any other 404 is a missing bucket, or comes
	// from a proxy or a server that is not S3.
	case statusCode == http.StatusNotFound && errorCode == "NoSuchKey" && operation == operationGet:
		return objectstore.ErrNotFound
	case statusCode == http.StatusNotFound && errorCode == "NoSuchKey" && operation == operationPut,
		statusCode == http.StatusPreconditionFailed && operation == operationPut:
		return objectstore.ErrPreconditionFailed
	case statusCode == http.StatusConflict && operation == operationPut:
		return objectstore.ErrConcurrentWrite
	case statusCode == http.StatusServiceUnavailable, statusCode == http.StatusTooManyRequests:
		return objectstore.ErrThrottled
	case statusCode == http.StatusRequestTimeout:
		return nil
	case statusCode >= http.StatusMultipleChoices && statusCode < http.StatusInternalServerError,
		statusCode == http.StatusNotImplemented:
		return objectstore.ErrRejected
	default:
		return nil
	}
}

// describeRejection returns a parenthesized remedy, or "" if none is known.
func describeRejection(operation operation, statusCode int, errorCode, bucketRegion string) string {
	switch {
	case errorCode == "InvalidAccessKeyId", errorCode == "SignatureDoesNotMatch":
		return " (check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY)"
	case errorCode == "ExpiredToken", errorCode == "TokenRefreshRequired":
		return " (the credentials have expired, and their source has no newer ones)"
	case errorCode == "AuthorizationHeaderMalformed", statusCode == http.StatusMovedPermanently, statusCode == http.StatusTemporaryRedirect:
		if bucketRegion != "" {
			return fmt.Sprintf(" (set region to %q, the region of the bucket)", bucketRegion)
		}
		return " (set region to the region of the bucket)"
	case statusCode == http.StatusForbidden:
		return " (the credentials need the permission " + requiredPermissions[operation] + ")"
	case statusCode == http.StatusNotFound:
		return " (check the endpoint, and that the bucket exists)"
	default:
		return ""
	}
}
