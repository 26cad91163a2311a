package storeurl_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/objectstore/storeurl"
)

func TestRefusedURLIsReportedWithoutItsToken(t *testing.T) {
	for _, storeURL := range []string{
		"s3://bucket/prefix?endpoint=http://127.0.0.1:1/?token=secret",
		"s3://bucket/prefix?endpoint=127.0.0.1:1%3Ftoken=secret",
		"s3://bucket/prefix?endpoint=http://127.0.0.1:1%23secret",
		"s3://bucket/prefix?token=secret",
	} {
		if _, err := storeurl.OpenStore(t.Context(), storeURL); !errors.Is(err, storeurl.ErrInvalidURL) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: err=%v, expected ErrInvalidURL without the token", storeURL, err)
		}
	}
}
