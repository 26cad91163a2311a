package s3store

import (
	"net/http"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// disableRedirects returns a copy of client that follows no redirect. A client
// of another type has no such setting, and guard.CheckRedirect refuses its responses.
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
