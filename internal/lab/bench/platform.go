package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/storecluster"
	"github.com/nuvola-fleet/ledger/internal/lab/storerouter"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// storeControl is the control interface of the store stand-in.
type storeControl interface {
	SetProfile(ctx context.Context, profile storecluster.Profile) error
	GetStatistics(ctx context.Context) (storecluster.Statistics, error)
}

// platform is what a benchmark runs on: processes and a real store, or
// goroutines and a simulated store in virtual time.
type platform struct {
	store objectstore.Store
	// control is nil for a store that is not the stand-in.
	control storeControl
	// cluster is nil unless the benchmark has started the storage nodes.
	cluster       *localCluster
	startInstance func(context.Context, InstanceSettings) (instance, error)
	// startConcurrency is the number of instances that start at a time.
	startConcurrency int
	// tick, if set, delays each arrival to the next multiple of it.
	tick time.Duration
}

// openPlatform connects to Options.StoreURL, or starts a local cluster if it is
// empty. The caller must call closePlatform unless there is an error.
func openPlatform(ctx context.Context, options *Options, reporter Reporter) (_ platform, closePlatform func() error, _ error) {
	binaryPath, err := os.Executable()
	if err != nil {
		return platform{}, nil, err
	}
	launcher := &processLauncher{binaryPath: binaryPath, options: options, storeURL: options.StoreURL}
	result := platform{startInstance: launcher.startInstance, startConcurrency: max(2, runtime.GOMAXPROCS(0)/2)}
	if options.StoreURL != "" {
		if result.store, err = storerouter.OpenStore(ctx, options.StoreURL); err != nil {
			return platform{}, nil, err
		}
		result.control = findStoreControl(ctx, options.StoreURL)
		return result, func() error { return nil }, nil
	}

	reporter.ReportStep(fmt.Sprintf("Starting %d storage nodes", options.NodeCount))
	directory, err := os.MkdirTemp("", "ledger-bench-")
	if err != nil {
		return platform{}, nil, err
	}
	cluster, err := storecluster.StartCluster(ctx, storecluster.Options{
		BinaryPath: binaryPath, NodeCount: options.NodeCount, Directory: directory, Seed: options.Seed,
		Profile: storecluster.Profile(options.Profile),
	})
	if err != nil {
		return platform{}, nil, errors.Join(err, os.RemoveAll(directory))
	}
	closePlatform = func() error { return errors.Join(cluster.StopCluster(), os.RemoveAll(directory)) }
	result.cluster = &localCluster{Cluster: cluster, nodeBandwidth: options.NodeBandwidth}
	launcher.storeURL, result.control = cluster.GetURL(), result.cluster
	if result.store, err = openClusterStore(ctx, cluster); err != nil {
		return platform{}, nil, errors.Join(err, closePlatform())
	}
	return result, closePlatform, nil
}

// openClusterStore opens a store with the cluster's own credentials, which
// storerouter and the instances read from the environment.
func openClusterStore(ctx context.Context, cluster *storecluster.Cluster) (objectstore.Store, error) {
	credentials := cluster.GetCredentials()
	err := errors.Join(os.Setenv(accessKeyVariable, credentials.AccessKeyID),
		os.Setenv(secretKeyVariable, credentials.SecretAccessKey), os.Unsetenv("AWS_SESSION_TOKEN"))
	if err != nil {
		return nil, err
	}
	return storerouter.OpenStore(ctx, cluster.GetURL())
}

const accessKeyVariable, secretKeyVariable = "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"

// findStoreControl returns nil unless storeURL names a cluster of the stand-in.
func findStoreControl(ctx context.Context, storeURL string) storeControl {
	client, err := storecluster.NewClient(storeURL, storecluster.Credentials{
		AccessKeyID: os.Getenv(accessKeyVariable), SecretAccessKey: os.Getenv(secretKeyVariable),
	})
	if err != nil {
		return nil
	}
	if _, err := client.GetStatistics(ctx); err != nil {
		return nil
	}
	return client
}
