package s3store

import (
	"fmt"
	"io"
	"net/http"
)

// maxPreallocatedBytes bounds the allocation that a Content-Length header alone can cause.
const maxPreallocatedBytes = 16 << 20

// response is a completely received HTTP response.
type response struct {
	statusCode int
	header     http.Header
	body       []byte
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
