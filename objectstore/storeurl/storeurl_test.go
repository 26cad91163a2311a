package storeurl_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/storeurl"
)

func TestOpenStoreRejectsInvalidURLs(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "testkey")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "testsecret")
	for storeURL, expectedText := range map[string]string{
		"":                                    "expected s3://bucket/prefix",
		"/var/lib/ledger":                     "file:///directory",
		"gs://bucket":                         `"gs"`,
		"file://relative/path":                "three slashes",
		"file:relative":                       "three slashes",
		"file:///directory?region=x":          "no parameters",
		"file:///directory#1":                 "%23",
		"file:///100%":                        "invalid URL escape",
		"s3://":                               "bucket is missing",
		"s3://127.0.0.1:9000/bucket":          "not a bucket name",
		"s3://bucket/a//b":                    "prefix",
		"s3://bucket/../b":                    "prefix",
		"s3://bucket?endpont=http://[::1]":    `unknown parameter "endpont"`,
		"s3://bucket?endpoint=":               "http://host[:port]",
		"s3://bucket?endpoint=127.0.0.1:9000": "http://host[:port]",
		"s3://bucket?endpoint=localhost:9000": "http://host[:port]",
		"s3://bucket?region=a&region=b":       "one region",
		"s3://bucket?encryption=rot13":        "expected AES256",
		"s3://bucket?kms-key-id=alias/a":      "with encryption aws:kms",
		"s3://bucket?addressing=host":         "path or virtual",
		"s3://bucket?addressing=path":         "requires the parameter endpoint",

		"s3://bucket?endpoint=http://localhost;region=a":   "semicolon",
		"s3://key:hunter2/x@bucket":                        "must not contain credentials",
		"s3://bucket?endpoint=http://key:hunter2@[::1]":    "must not contain credentials",
		"s3://bucket?endpoint=http://key:hunter2%40[::1]/": "must not contain credentials",
		"s3://bucket?secret=hunter2":                       "unknown parameter",
	} {
		_, err := storeurl.OpenStore(t.Context(), storeURL)
		if !errors.Is(err, storeurl.ErrInvalidURL) || !strings.Contains(err.Error(), expectedText) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("URL %q: error=%v, expected ErrInvalidURL with %q and no secret", storeURL, err, expectedText)
		}
	}
}

func TestOpenStoreDecodesFilePath(t *testing.T) {
	parent := t.TempDir()
	for storeURL, directory := range map[string]string{
		"file://" + parent + "/a b":             "a b",
		" FILE://" + parent + "/c%20d/\r\n":     "c d",
		"file://localhost" + parent + "/user@e": "user@e",
	} {
		store, err := storeurl.OpenStore(t.Context(), storeURL)
		if err != nil {
			t.Fatal(err)
		}
		_, putErr := store.PutObject(t.Context(), "object", nil, objectstore.NoETag)
		_, statErr := os.Stat(filepath.Join(parent, directory, "object"))
		if err := errors.Join(putErr, statErr); err != nil {
			t.Errorf("URL %q: %v", storeURL, err)
		}
	}
}

func TestOpenStoreUsesEveryEndpoint(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "testkey")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "testsecret")
	var requestCounts [3]atomic.Int32
	var endpoints [3]string
	for index := range endpoints {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			requestCounts[index].Add(1)
			authorization := request.Header.Get("Authorization")
			if request.URL.Path != "/bucket/a/b/object" || !strings.Contains(authorization, "=testkey/") || !strings.Contains(authorization, "/eu-west-1/") {
				t.Errorf("path=%q authorization=%q", request.URL.Path, authorization)
			}
			writer.Header().Set("ETag", `"etag"`)
		}))
		defer server.Close()
		endpoints[index] = server.URL
	}
	store, err := storeurl.OpenStore(t.Context(),
		"s3://bucket/a/b/?endpoint="+endpoints[0]+"/,"+endpoints[1]+"&region=eu-west-1&endpoint="+endpoints[2])
	if err != nil {
		t.Fatal(err)
	}
	for range 2 * len(endpoints) {
		if _, err := store.GetObject(t.Context(), "object", objectstore.NoETag); err != nil {
			t.Fatal(err)
		}
	}
	for index := range requestCounts {
		if requestCount := requestCounts[index].Load(); requestCount != 2 {
			t.Errorf("endpoint %d: requestCount=%d, expected 2", index, requestCount)
		}
	}
}

func TestOpenStoreRequiresCredentialsForEndpoint(t *testing.T) {
	for _, name := range []string{
		"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_PROFILE", "AWS_WEB_IDENTITY_TOKEN_FILE",
		"AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI",
	} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	_, err := storeurl.OpenStore(t.Context(), "s3://bucket?endpoint=http://127.0.0.1:9000")
	if err == nil || !strings.Contains(err.Error(), "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY") {
		t.Fatalf("error=%v, expected the names of the variables", err)
	}
}
