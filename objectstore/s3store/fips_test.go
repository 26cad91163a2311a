package s3store

import (
	"crypto/fips140"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"

	"github.com/nuvola-fleet/ledger/objectstore"
)

func TestRequestsInFIPSOnlyModeHaveChecksum(t *testing.T) {
	if !fips140.Enabled() {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), "GODEBUG=fips140=only")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	const expectedChecksum = "26gLsg==" // The CRC32 of "body".
	server := startMockServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if checksum := request.Header.Get("X-Amz-Checksum-Crc32"); request.Method == http.MethodPut && checksum != expectedChecksum {
			t.Errorf("checksum=%q, expected %q", checksum, expectedChecksum)
		}
		writer.Header().Set("Server", "VERSITYGW") // Its ETags are verified with MD5.
		writer.Header().Set("ETag", string(objectstore.ComputeETag(nil)))
	})
	store, err := OpenStore(t.Context(), Options{
		Bucket: "bucket", Region: "us-east-1", Endpoints: []string{server.URL}, Credentials: credentials.NewStaticCredentialsProvider("key", "secret-of-at-least-112-bits", ""),
	})
	if err == nil {
		err = errors.Join(sendOperation(t, store, operationPut), sendOperation(t, store, operationGet))
	}
	if err != nil {
		t.Fatal(err)
	}
}
