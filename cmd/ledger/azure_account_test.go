package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore/azurestore"
)

func TestMissingAzurePrimaryNamesConnectionString(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("X-Ms-Error-Code", "ContainerNotFound")
		writer.WriteHeader(http.StatusNotFound)
	}))
	defer server.Close()
	t.Setenv(azurestore.ConnectionStringVariable, "BlobEndpoint="+server.URL+";SharedAccessSignature=sig=secret")
	command := &cobra.Command{}
	command.SetContext(t.Context())
	err := runWithPrimary(command, "azblob://container/primary", func(*ledger.DB) error { return nil })
	if err == nil || !strings.Contains(err.Error(), azurestore.ConnectionStringVariable+"_NAME") {
		t.Errorf("err=%v, expected the variable for a second account", err)
	}
}
