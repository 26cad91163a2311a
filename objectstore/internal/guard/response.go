// Package guard has the checks that every adapter of an HTTP service needs, because
// proxies, gateways and wrong clocks stand between it and that service.
package guard

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/base/httptransport"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// CheckRedirect returns an error if response is from the target of a redirect, and not from the store.
func CheckRedirect(response *http.Response) error {
	last := response.Request
	switch {
	case last == nil || last.Response == nil:
		return nil
	case last.Method == http.MethodPut:
		// Not ErrRejected, which would prove that the PUT had no effect.
		return fmt.Errorf("the HTTP client resent the PUT to host %q after HTTP status %d; it must not follow redirects", last.URL.Host, last.Response.StatusCode)
	default:
		return fmt.Errorf("%w (check the endpoint and the region): HTTP status %d, a redirect to host %q", objectstore.ErrRejected, last.Response.StatusCode, last.URL.Host)
	}
}

// CheckSuccess returns a transient error for a 2xx response that is not a store's
// answer to a completed request, such as the maintenance page of a gateway. Only a PUT needs body.
func CheckSuccess(method string, statusCode int, header http.Header, body []byte) error {
	// Every object is stored as application/octet-stream, and a listing is XML.
	isExpected := statusCode == http.StatusOK && !strings.HasPrefix(strings.ToLower(header.Get("Content-Type")), "text/html")
	if method == http.MethodPut {
		isComplete := isExpected || statusCode == http.StatusCreated || statusCode == http.StatusNoContent
		isExpected = isComplete && len(bytes.TrimSpace(body)) == 0
	}
	if !isExpected {
		return fmt.Errorf("HTTP status %d with Content-Type %q and that body is not a store's response to a %s", statusCode, header.Get("Content-Type"), method)
	}
	return nil
}

// IsEndpointInvalid reports whether err ended a request before its transmission, for a reason that a retry does not change.
func IsEndpointInvalid(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, isNotTLS := errors.AsType[tls.RecordHeaderError](err)
	lookup, isLookup := errors.AsType[*net.DNSError](err)
	return isUntrusted || isNotTLS && httptransport.IsDialError(err) || errors.Is(err, http.ErrSchemeMismatch) || isLookup && lookup.IsNotFound
}
