package azurestore

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"github.com/nuvola-fleet/ledger/internal/base/httptransport"
	"github.com/nuvola-fleet/ledger/objectstore/internal/guard"
)

const (
	// URLPrefix starts the URL of a store in Azure Blob Storage.
	URLPrefix = "azblob://"
	// ConnectionStringVariable is the environment variable that has the account's endpoint and its key or shared access signature.
	ConnectionStringVariable = "AZURE_STORAGE_CONNECTION_STRING"
)

var urlPattern = regexp.MustCompile(`^` + URLPrefix + `([^/?#@:]+)([^?#@:]*)(?:\?account=([A-Za-z0-9]+))?$`)

// OpenStore returns the store at storeURL, azblob://container/prefix, in the account of ConnectionStringVariable.
// With ?account=name, it reads that variable with the suffix _NAME instead.
// It sends no request. For Microsoft Entra credentials, use NewStoreFromClient.
func OpenStore(storeURL string) (*Store, error) {
	match := urlPattern.FindStringSubmatch(storeURL)
	if match == nil {
		return nil, errors.New("invalid store URL: expected azblob://container/prefix[?account=name], with letters and digits in name, and without credentials")
	}
	containerName, prefix, variable := match[1], match[2], ConnectionStringVariable
	if account := match[3]; account != "" {
		variable += "_" + strings.ToUpper(account)
	}
	connectionString := os.Getenv(variable)
	if connectionString == "" {
		return nil, fmt.Errorf("this azblob:// URL requires the account's connection string in the environment variable %s", variable)
	}
	var options container.ClientOptions
	settings := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableCompression: true}
	options.Transport = &http.Client{
		Transport:     httptransport.NewTransport(settings, httptransport.ComputeConnectionLimit(1)),
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	signingClock := &guard.SigningClock{}
	options.PerCallPolicies = []policy.Policy{datePolicy{signingClock}}
	client, err := container.NewClientFromConnectionString(connectionString, containerName, &options)
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", variable, removeURL(err))
	}
	store, err := NewStoreFromClient(client, prefix)
	if err != nil {
		return nil, err
	}
	store.signingClock = signingClock
	return store, nil
}

// datePolicy sets the time with which a shared key signs a request.
type datePolicy struct{ clock *guard.SigningClock }

// Do implements policy.Policy.
func (p datePolicy) Do(request *policy.Request) (*http.Response, error) {
	// The SDK's signer keeps the header only under this key, which is not the canonical one.
	request.Raw().Header[dateHeader] = []string{p.clock.GetTime().UTC().Format(http.TimeFormat)}
	return request.Next()
}
