package s3store

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// maxPreallocatedBytes bounds the allocation that a Content-Length header alone can cause.
const maxPreallocatedBytes = 16 << 20

// response is a completely received HTTP response.
type response struct {
	statusCode int
	header     http.Header
	body       []byte
}

// checkSuccess returns a transient error for a 2xx response that is not a store's
// answer to a completed request, such as the maintenance page of a gateway.
func checkSuccess(method string, output response) error {
	// Every object is stored as application/octet-stream, and a listing is XML.
	isExpected := output.statusCode == http.StatusOK && !strings.HasPrefix(strings.ToLower(output.header.Get("Content-Type")), "text/html")
	if method == http.MethodPut {
		isComplete := isExpected || output.statusCode == http.StatusCreated || output.statusCode == http.StatusNoContent
		isExpected = isComplete && len(bytes.TrimSpace(output.body)) == 0
	}
	if !isExpected {
		return fmt.Errorf("HTTP status %d with Content-Type %q and a body of %d bytes is not an S3 response to a %s",
			output.statusCode, output.header.Get("Content-Type"), len(output.body), method)
	}
	return nil
}

// readResponseBody reads the body to its end, with one allocation if its length is known.
func readResponseBody(httpResponse *http.Response) (output response, err error) {
	output = response{statusCode: httpResponse.StatusCode, header: httpResponse.Header}
	switch length := httpResponse.ContentLength; {
	case httpResponse.StatusCode == http.StatusNotModified: // Its Content-Length may be that of the object.
	case httpResponse.Body == http.NoBody:
		output.body = []byte{}
	case length > 0 && length <= maxPreallocatedBytes:
		output.body = make([]byte, length)
		_, err = io.ReadFull(httpResponse.Body, output.body)
	default:
		output.body, err = io.ReadAll(httpResponse.Body)
	}
	if err != nil {
		return response{}, fmt.Errorf("read response body with Content-Length %d: %w", httpResponse.ContentLength, err)
	}
	return output, nil
}
