package s3store

import (
	"fmt"
	"net/http"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// disableRedirects returns a copy of client that follows no redirect. A client
// of another type has no such setting, and checkRedirect refuses its responses.
func disableRedirects(client s3.HTTPClient) s3.HTTPClient {
	if buildable, isBuildable := client.(*awshttp.BuildableClient); isBuildable {
		client = buildable.Freeze()
	}
	standard, isStandard := client.(*http.Client)
	if !isStandard {
		return client
	}
	copied := *standard
	copied.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &copied
}

// checkRedirect returns an error if httpResponse is from the target of a redirect, and not from the store.
func checkRedirect(httpResponse *http.Response) error {
	last := httpResponse.Request
	switch {
	case last == nil || last.Response == nil:
		return nil
	case last.Method == http.MethodPut:
		// Not a *responseError, whose status would prove that the PUT had no effect.
		return fmt.Errorf("the HTTP client resent the PUT to host %q after HTTP status %d; it must not follow redirects", last.URL.Host, last.Response.StatusCode)
	default:
		return &responseError{statusCode: last.Response.StatusCode, Message: "redirect to host " + last.URL.Host}
	}
}
