package storenode

import (
	"net/http"
	"testing"
)

// The checksums are each algorithm's published check value, for the input "123456789".
func TestUnsignedPayloadIsVerifiedByItsChecksum(t *testing.T) {
	for name, checksum := range map[string]string{
		"Content-MD5":              "JfnnlDI7RTiF9RgfG2JNCw==",
		"x-amz-checksum-sha1":      "98O8HYCOBHMq32eZZczDTKeuNEE=",
		"x-amz-checksum-sha256":    "FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU=",
		"x-amz-checksum-crc32":     "y/Q5Jg==",
		"x-amz-checksum-crc32c":    "4waSgw==",
		"x-amz-checksum-crc64nvme": "rosUhgp5mIg=",
	} {
		request := &http.Request{Header: http.Header{payloadHashHeader: {"UNSIGNED-PAYLOAD"}}}
		request.Header.Set(name, checksum)
		if failure := verifyPayload(request, []byte("123456789")); failure != nil {
			t.Errorf("%s: an intact body failed with %v", name, failure)
		}
		if verifyPayload(request, []byte("123456788")) == nil {
			t.Errorf("%s: a body with an inverted bit was accepted", name)
		}
	}
}
