package storenode_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"

	"github.com/nuvola-fleet/ledger/internal/lab/storecluster"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
	"github.com/nuvola-fleet/ledger/internal/lab/storerouter"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// testTimeout bounds every wait. It is far above any expected duration.
const testTimeout = 2 * time.Minute

// binaryPath is the ledger executable that the tests run their nodes from.
var binaryPath string

func TestMain(m *testing.M) {
	exitCode, err := runTests(m)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	os.Exit(exitCode)
}

func runTests(m *testing.M) (int, error) {
	if flag.Parse(); *loadStoreURL != "" {
		return m.Run(), nil
	}
	directory, err := os.MkdirTemp("", "storenode-test-")
	if err != nil {
		return 1, err
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "ledger")
	buildInfo, _ := debug.ReadBuildInfo()
	hasRaceDetector := slices.Contains(buildInfo.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	build := exec.Command("go", "build", fmt.Sprintf("-race=%t", hasRaceDetector), "-o", binaryPath, "../../../cmd/ledger")
	if output, err := build.CombinedOutput(); err != nil {
		return 1, fmt.Errorf("build ledger: %w\n%s", err, output)
	}
	// A data race then ends the node, and StopCluster reports it.
	if err := os.Setenv("GORACE", "halt_on_error=1"); err != nil {
		return 1, err
	}
	return m.Run(), nil
}

// testCluster is a cluster with S3 clients.
type testCluster struct {
	*storecluster.Cluster
	tb        testing.TB
	endpoints []string
	// store uses all nodes, and nodeStores[i] only node i.
	store      objectstore.Store
	nodeStores []objectstore.Store
	// expectedFailure is the exit of a node that the test has provoked, or nil.
	expectedFailure error
}

func startCluster(tb testing.TB, nodeCount int, profile control.Profile) *testCluster {
	tb.Helper()
	cluster, err := storecluster.StartCluster(newContext(tb), storecluster.Options{
		BinaryPath: binaryPath, NodeCount: nodeCount, Directory: tb.TempDir(), Profile: profile,
	})
	requireNoError(tb, err)
	started := &testCluster{Cluster: cluster, tb: tb, endpoints: cluster.GetEndpoints()}
	tb.Cleanup(func() {
		if err := cluster.StopCluster(); !errors.Is(err, started.expectedFailure) {
			tb.Errorf("StopCluster: error=%v, expected %v", err, started.expectedFailure)
		}
	})
	started.store = openStore(tb, cluster.GetCredentials(), started.endpoints...)
	for _, endpoint := range started.endpoints {
		started.nodeStores = append(started.nodeStores, openStore(tb, cluster.GetCredentials(), endpoint))
	}
	return started
}

func openStore(tb testing.TB, key control.Credentials, endpoints ...string) objectstore.Store {
	tb.Helper()
	store, err := storerouter.NewStore(endpoints, "", credentials.NewStaticCredentialsProvider(key.AccessKeyID, key.SecretAccessKey, ""))
	requireNoError(tb, err)
	return store
}

func newContext(tb testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(tb.Context(), testTimeout)
	tb.Cleanup(cancel)
	return ctx
}

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// retryUntilSuccess calls attempt until it returns nil.
func retryUntilSuccess(tb testing.TB, attempt func(context.Context) error) {
	tb.Helper()
	for ctx := newContext(tb); ; time.Sleep(10 * time.Millisecond) {
		err := attempt(ctx)
		if err == nil {
			return
		}
		if ctx.Err() != nil {
			tb.Fatalf("no success within %v: %v", testTimeout, err)
		}
	}
}

// waitUntilReady waits until every replica votes and has caught up.
func (c *testCluster) waitUntilReady() {
	c.tb.Helper()
	requireNoError(c.tb, c.WaitUntilReady(newContext(c.tb)))
}

func (c *testCluster) getStatistics() storecluster.Statistics {
	c.tb.Helper()
	statistics, err := c.GetStatistics(newContext(c.tb))
	requireNoError(c.tb, err)
	return statistics
}
