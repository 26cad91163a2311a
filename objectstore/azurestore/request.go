package azurestore

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/runtime"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"

	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/internal/guard"
)

const dateHeader = "x-ms-date"

var (
	errClockSkew = errors.New("the local clock differs from the server's")
	// signaturePattern matches the secret of a shared access signature, in a message that repeats the URL.
	signaturePattern = regexp.MustCompile(`sig=[^&\s]+`)
)

// sendRequest calls send, and repeats it only after the server has refused its signing time, which proves that it had no effect.
func (s *Store) sendRequest(ctx context.Context, operation, name string, send func(context.Context) error) error {
	err := s.exchangeMessages(ctx, operation, send)
	if errors.Is(err, errClockSkew) && s.signingClock != nil {
		err = s.exchangeMessages(ctx, operation, send)
	}
	if err != nil {
		return fmt.Errorf("%s blob %q: %w", operation, s.keyPrefix+name, err)
	}
	return nil
}

// exchangeMessages calls send with a context that disables retries, and returns an error unless the response is a success of the store itself.
func (s *Store) exchangeMessages(ctx context.Context, operation string, send func(context.Context) error) error {
	var response *http.Response
	clock := cmp.Or(s.signingClock, &guard.SigningClock{})
	sentAt, signingTime := time.Now(), clock.GetTime()
	err := send(policy.WithCaptureResponse(policy.WithRetryOptions(ctx, policy.RetryOptions{MaxRetries: -1}), &response))
	if response == nil {
		return translateTransportError(err)
	}
	if err := guard.CheckRedirect(response); err != nil {
		return err
	}
	serverTime, dateError := http.ParseTime(response.Header.Get("Date"))
	if dateError == nil {
		s.RecordReply(sentAt, serverTime, time.Second)
	}
	if response.Header.Get("X-Ms-Version-Id") != "" {
		s.versions.RecordVersion()
	}
	failure, isResponse := errors.AsType[*azcore.ResponseError](err)
	switch {
	case response.StatusCode == http.StatusNotModified && operation == http.MethodGet:
		return objectstore.ErrNotModified
	case isResponse:
		err = translateResponse(operation, failure)
		if bloberror.Code(failure.ErrorCode) == bloberror.AuthenticationFailed && clock.CorrectSkew(signingTime, serverTime) {
			err = fmt.Errorf("%w (%w by %v)", err, errClockSkew, time.Until(serverTime).Abs().Round(time.Minute))
		}
		return err
	case err != nil:
		return removeURL(err)
	}
	var body []byte
	if operation == http.MethodPut {
		body, err = runtime.Payload(response)
	}
	return cmp.Or(err, guard.CheckSuccess(operation, response.StatusCode, response.Header, body))
}

// translateTransportError translates the error of a request that has no response.
func translateTransportError(err error) error {
	if err = removeURL(err); guard.IsEndpointInvalid(err) {
		return fmt.Errorf("%w (check the endpoint, and set SSL_CERT_FILE for a private certificate authority): %w", objectstore.ErrRejected, err)
	}
	return err
}

// removeURL returns the cause of a *url.Error, whose message contains the shared access signature.
func removeURL(err error) error {
	if urlError, hasURL := errors.AsType[*url.Error](err); hasURL {
		return urlError.Err
	}
	return err
}

// translateResponse maps a response to an error of package objectstore. It omits the request's URL, which can contain a signature.
func translateResponse(operation string, failure *azcore.ResponseError) error {
	cause, status, code := errors.New("server error"), failure.StatusCode, bloberror.Code(failure.ErrorCode)
	switch {
	case operation == http.MethodPut && (code == bloberror.ConditionNotMet || code == bloberror.BlobAlreadyExists || code == bloberror.BlobNotFound):
		return objectstore.ErrPreconditionFailed
	case operation == http.MethodGet && code == bloberror.BlobNotFound:
		return objectstore.ErrNotFound
	case code == bloberror.MD5Mismatch || code == bloberror.CRC64Mismatch || status == http.StatusRequestTimeout:
		// A new request has a new transmission.
	case status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests:
		cause = objectstore.ErrThrottled
	case status >= http.StatusMultipleChoices && status < http.StatusBadRequest:
		cause = fmt.Errorf("%w (check the endpoint, which must not redirect)", objectstore.ErrRejected)
	case code != "" && (status >= http.StatusBadRequest && status < http.StatusInternalServerError || status == http.StatusNotImplemented):
		cause = objectstore.ErrRejected // A response without a code is from a proxy, and proves nothing about a PUT.
	}
	return fmt.Errorf("%w: HTTP status %d, code %q, message %q", cause, status, code, getServerMessage(failure.RawResponse))
}

// getServerMessage returns "" if the body of response is not an error document.
func getServerMessage(response *http.Response) string {
	var document struct{ Message, AuthenticationErrorDetail string }
	if body, err := runtime.Payload(response); err != nil || xml.Unmarshal(body, &document) != nil {
		return ""
	}
	if document.AuthenticationErrorDetail != "" {
		document.Message += " " + document.AuthenticationErrorDetail
	}
	return signaturePattern.ReplaceAllString(document.Message, "sig=REDACTED")
}
