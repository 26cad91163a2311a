package s3store

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/nuvola-fleet/ledger/objectstore"
)

func TestRotatedCredentialsFileIsReadAgain(t *testing.T) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	path := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	for errorCode, statusCode := range map[string]int{"ExpiredToken": http.StatusBadRequest, "InvalidAccessKeyId": http.StatusForbidden} {
		t.Run(errorCode, func(t *testing.T) {
			var generation atomic.Int32
			server := startMockServer(t, func(writer http.ResponseWriter, request *http.Request) {
				if !strings.Contains(request.Header.Get("Authorization"), fmt.Sprint("=key", generation.Load())) {
					writeError(writer, statusCode, errorCode)
					return
				}
				writeSuccess(writer, request)
			})
			writeFile := func(content string) {
				if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			const profile = "[default]\naws_secret_access_key=secret\naws_access_key_id="
			writeFile(profile + "key0")
			store, err := OpenStore(t.Context(), Options{Bucket: "bucket", Endpoints: []string{server.URL, server.URL}})
			if err != nil {
				t.Fatal(err)
			}
			for range 2 {
				keyID := fmt.Sprint("key", generation.Add(1))
				verifyErrorKind(t, sendOperation(t, store, operationPut), objectstore.ErrRejected)
				writeFile("") // A rotation in progress.
				verifyErrorKind(t, sendOperation(t, store, operationPut), objectstore.ErrRejected)
				writeFile(profile + keyID)
				if err := sendOperation(t, store, operationPut); err != nil {
					t.Fatalf("keyID=%s: %v", keyID, err)
				}
			}
		})
	}
}
