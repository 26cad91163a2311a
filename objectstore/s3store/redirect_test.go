package s3store

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/nuvola-fleet/ledger/objectstore"
)

func TestResponseOfRedirectTargetIsNeverAccepted(t *testing.T) {
	for clientName, httpClient := range map[string]s3.HTTPClient{
		"default": nil, "plain": &http.Client{}, "wrapped": smithyhttp.ClientDoFunc(new(http.Client).Do),
	} {
		for _, redirectStatus := range []int{301, 302, 303, 307, 308} {
			for _, targetStatus := range []int{200, 304, 412} {
				t.Run(fmt.Sprint(clientName, " ", redirectStatus, " ", targetStatus), func(t *testing.T) {
					server := startMockServer(t, func(writer http.ResponseWriter, request *http.Request) {
						if request.URL.Path != "/maintenance" {
							http.Redirect(writer, request, "/maintenance", redirectStatus)
							return
						}
						writeSuccess(writer, request)
						writer.WriteHeader(targetStatus)
					})
					store, err := NewStoreFromClient(s3.New(s3.Options{
						BaseEndpoint: &server.URL, Region: defaultRegion, Credentials: testCredentials, UsePathStyle: true, HTTPClient: httpClient,
					}), "bucket", "")
					if err != nil {
						t.Fatal(err)
					}
					verifyErrorKind(t, sendOperation(t, store, operationGet), objectstore.ErrRejected)
					expectedKind := objectstore.ErrRejected
					if clientName == "wrapped" && redirectStatus >= http.StatusTemporaryRedirect {
						expectedKind = nil // The target has received the PUT, and may have applied it.
					}
					verifyErrorKind(t, sendOperation(t, store, operationPut), expectedKind)
				})
			}
		}
	}
}

func TestSuccessStatusOfAnotherServerIsTransient(t *testing.T) {
	for _, test := range []struct {
		operation  operation
		statusCode int
		body       string
	}{
		{operationPut, http.StatusOK, "<html>Maintenance</html>"},
		{operationPut, http.StatusAccepted, ""},
		{operationGet, http.StatusOK, "<html>Maintenance</html>"},
		{operationList, http.StatusOK, "<html>Maintenance</html>"},
		{operationGet, http.StatusNoContent, ""},
		{operationGet, http.StatusPartialContent, "part"},
	} {
		t.Run(fmt.Sprint(test.operation, " ", test.statusCode), func(t *testing.T) {
			server := startMockServer(t, func(writer http.ResponseWriter, request *http.Request) {
				writeSuccess(writer, request)
				writer.WriteHeader(test.statusCode)
				fmt.Fprint(writer, test.body)
			})
			verifyErrorKind(t, sendOperation(t, openTestStore(t, server.URL), test.operation), nil)
		})
	}
}
