package azurestore

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
)

const (
	// URLPrefix starts the URL of a store in Azure Blob Storage.
	URLPrefix = "azblob://"
	// ConnectionStringVariable is the environment variable that has the account's endpoint and its key or shared access signature.
	ConnectionStringVariable = "AZURE_STORAGE_CONNECTION_STRING"

	maxIdleConnectionCount = 1024
)

// OpenStore returns the store at storeURL, azblob://container/prefix, in the account of ConnectionStringVariable.
// It sends no request. For Microsoft Entra credentials, use NewStoreFromClient.
func OpenStore(storeURL string) (*Store, error) {
	path, hasScheme := strings.CutPrefix(storeURL, URLPrefix)
	containerName, prefix, _ := strings.Cut(path, "/")
	if !hasScheme || containerName == "" || strings.ContainsAny(path, "?#@:") {
		return nil, errors.New("invalid store URL: expected azblob://container/prefix, without parameters or credentials")
	}
	connectionString := os.Getenv(ConnectionStringVariable)
	if connectionString == "" {
		return nil, fmt.Errorf("an azblob:// URL requires the environment variable %s", ConnectionStringVariable)
	}
	var options container.ClientOptions
	options.Transport = &http.Client{
		Transport:     &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: maxIdleConnectionCount, DisableCompression: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	client, err := container.NewClientFromConnectionString(connectionString, containerName, &options)
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", ConnectionStringVariable, removeURL(err))
	}
	return NewStoreFromClient(client, prefix)
}

// removeURL returns the cause of a *url.Error, whose message contains the shared access signature.
func removeURL(err error) error {
	if urlError, hasURL := errors.AsType[*url.Error](err); hasURL {
		return urlError.Err
	}
	return err
}
