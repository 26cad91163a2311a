package azurestore_test

import (
	"bufio"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/azurestore"
	"github.com/nuvola-fleet/ledger/objectstore/conformance"
)

// openAzuriteStore starts Azurite on loopback and returns a store in a new container.
func openAzuriteStore(t *testing.T) *azurestore.Store {
	t.Helper()
	startAzurite(t)
	store, err := azurestore.OpenStore("azblob://container/some/prefix")
	failOnError(t, err)
	return store
}

// startAzurite sets the connection string to a new server with one container, and returns the server's URL.
func startAzurite(t *testing.T) (endpoint string) {
	t.Helper()
	executable := os.Getenv("LEDGER_TEST_AZURITE")
	if executable == "" {
		t.Skip("run scripts/test-azurite.sh")
	}
	key := base64.StdEncoding.EncodeToString([]byte(rand.Text()))
	command := exec.CommandContext(t.Context(), executable,
		"--blobHost", "127.0.0.1", "--blobPort", "0", "--inMemoryPersistence", "--silent", "--disableTelemetry", "--skipApiVersionCheck")
	command.Dir, command.Env, command.Stderr = t.TempDir(), append(os.Environ(), "AZURITE_ACCOUNTS=account:"+key), os.Stderr
	output, err := command.StdoutPipe()
	failOnError(t, err)
	failOnError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	for lines := bufio.NewScanner(output); endpoint == ""; _, endpoint, _ = strings.Cut(lines.Text(), "listens on ") {
		if !lines.Scan() {
			t.Fatal("Azurite exited before it printed its endpoint")
		}
	}
	connectionString := "AccountName=account;AccountKey=" + key + ";BlobEndpoint=" + endpoint + "/account"
	client, err := container.NewClientFromConnectionString(connectionString, "container", nil)
	failOnError(t, err)
	_, err = client.Create(t.Context(), nil)
	failOnError(t, err)
	t.Setenv(azurestore.ConnectionStringVariable, connectionString)
	return endpoint
}

func failOnError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAzuriteConformance(t *testing.T) {
	_, err := conformance.RunChecks(t.Context(), openAzuriteStore(t), func(result conformance.Result) {
		if result.Err != nil {
			t.Errorf("%s: %v", result.Name, result.Err)
		}
	})
	failOnError(t, err)
}

func TestAzuriteLosesNoConcurrentIncrement(t *testing.T) {
	const instanceCount, incrementCount = 3, 20
	ctx, store := t.Context(), openAzuriteStore(t)
	var group errgroup.Group
	var db *ledger.DB
	for range instanceCount {
		instance, err := ledger.OpenDatabase(ctx, store)
		failOnError(t, err)
		defer instance.Close(ctx)
		db = instance
		group.Go(func() (err error) {
			for index := 0; index < incrementCount && err == nil; index++ {
				_, err = instance.RunTransaction(ctx, func(tx *ledger.Tx) error {
					value, _ := tx.GetValue("counter")
					count, _ := strconv.Atoi(string(value))
					tx.PutValue("counter", []byte(strconv.Itoa(count+1)))
					return nil
				})
			}
			return err
		})
	}
	failOnError(t, group.Wait())
	value, err := db.GetValue(ctx, "counter")
	failOnError(t, err)
	if expected := strconv.Itoa(instanceCount * incrementCount); string(value) != expected {
		t.Errorf("counter is %s, expected %s", value, expected)
	}
}

func TestAzuriteRefusesDamagedUpload(t *testing.T) {
	endpoint := startAzurite(t)
	target, err := url.Parse(endpoint)
	failOnError(t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		if request.SetURL(target); request.In.Method == http.MethodPut {
			request.Out.Body = io.NopCloser(strings.NewReader("bodx"))
		}
	}})
	defer proxy.Close()
	t.Setenv(azurestore.ConnectionStringVariable, strings.Replace(os.Getenv(azurestore.ConnectionStringVariable), endpoint, proxy.URL, 1))
	store, err := azurestore.OpenStore("azblob://container")
	failOnError(t, err)
	_, putError := store.PutObject(t.Context(), "object", []byte("body"), objectstore.NoETag)
	if _, err := store.GetObject(t.Context(), "object", objectstore.NoETag); putError == nil || !errors.Is(err, objectstore.ErrNotFound) {
		t.Errorf("PUT returned %v and GET %v, expected an error and ErrNotFound", putError, err)
	}
}

func TestAzuriteErasureReportsSnapshot(t *testing.T) {
	ctx, store := t.Context(), openAzuriteStore(t)
	db, err := ledger.OpenDatabase(ctx, store)
	failOnError(t, err)
	defer db.Close(ctx)
	failOnError(t, db.EraseKey(ctx, "key", ledger.WithJobID("first")))
	client, err := container.NewClientFromConnectionString(os.Getenv(azurestore.ConnectionStringVariable), "container", nil)
	failOnError(t, err)
	_, err = client.NewBlobClient("some/prefix/probe").CreateSnapshot(ctx, nil)
	failOnError(t, err)
	if err := db.EraseKey(ctx, "key", ledger.WithJobID("second")); !errors.Is(err, ledger.ErrVersionedBucket) {
		t.Errorf("err=%v, expected ErrVersionedBucket", err)
	}
}
