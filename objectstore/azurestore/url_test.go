package azurestore_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/azurestore"
)

func TestURLSelectsConnectionStringOfAccount(t *testing.T) {
	for _, suffix := range []string{"", "_WEST2"} {
		t.Setenv(azurestore.ConnectionStringVariable+suffix, startAccount(t, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Etag", `"1"`)
			fmt.Fprint(writer, suffix, request.URL.Path)
		}))
	}
	for storeURL, expected := range map[string]string{
		"azblob://container/prefix":               "/account/container/prefix/name",
		"azblob://container/prefix?account=west2": "_WEST2/account/container/prefix/name",
		"azblob://container?account=West2":        "_WEST2/account/container/name",
	} {
		store, err := azurestore.OpenStore(storeURL)
		failOnError(t, err)
		if object, err := store.GetObject(t.Context(), "name", objectstore.NoETag); err != nil || string(object.Body) != expected {
			t.Errorf("%s: body=%q err=%v, expected %q", storeURL, object.Body, err, expected)
		}
	}
	for storeURL, expectedText := range map[string]string{
		"azblob://container?account=east":             azurestore.ConnectionStringVariable + "_EAST",
		"azblob://container?account=":                 "invalid store URL",
		"azblob://container?account=west2&sig=secret": "invalid store URL",
		"azblob://user:secret@container":              "invalid store URL",
		"azblob:///prefix":                            "invalid store URL",
	} {
		if _, err := azurestore.OpenStore(storeURL); err == nil || !strings.Contains(err.Error(), expectedText) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: err=%v, expected %q without the secret", storeURL, err, expectedText)
		}
	}
}

func TestServerMessageOmitsSignature(t *testing.T) {
	t.Setenv(azurestore.ConnectionStringVariable, startAccount(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.WriteHeader(http.StatusBadGateway)
		fmt.Fprintf(writer, "<Error><Message>no route to %s</Message></Error>", request.URL)
	}))
	store, err := azurestore.OpenStore("azblob://container")
	failOnError(t, err)
	if _, err = store.GetObject(t.Context(), "name", objectstore.NoETag); err == nil || !strings.Contains(err.Error(), "no route") || strings.Contains(err.Error(), "secret") {
		t.Errorf("err=%v, expected the message without the signature", err)
	}
}
