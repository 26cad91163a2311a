// Package storecluster starts local clusters of the store stand-in, injects
// faults into them, and reads the counters of local and remote clusters.
package storecluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
)

// MinNodeCountForWipe is the smallest cluster that keeps a majority of every
// shard's replicas when one disk is lost.
const MinNodeCountForWipe = 3

// loopbackObjectBandwidth is in bytes per second. The default is meant for a network.
const loopbackObjectBandwidth = "1e9"

// Options configures StartCluster.
type Options struct {
	// BinaryPath is the ledger executable. Each node is `BinaryPath store node`.
	BinaryPath string
	// NodeCount is at least 1. From 3 on, the cluster survives the loss of a node.
	NodeCount int
	// Directory holds the nodes' data. Existing data is reused.
	Directory string
	// ListenAddress is the host:port of node 0; the default is 127.0.0.1:0. The
	// other nodes get free ports on that host, which are saved in Directory.
	ListenAddress string
	// Credentials are generated at random if empty.
	Credentials Credentials
	// Profile defaults to ProfileStandard.
	Profile Profile
	// Seed selects the injected latencies and faults.
	Seed uint64
	// Stderr receives the nodes' logs, which are discarded if it is nil. Several
	// goroutines write to it.
	Stderr io.Writer
}

// Cluster is a set of node processes on this machine. They exit when the
// calling process does. Its methods are safe for concurrent use.
type Cluster struct {
	*Client
	addresses []string
	// failure ends when a node exits without having been killed.
	failure       context.Context
	reportFailure context.CancelCauseFunc

	mutex        sync.Mutex
	options      Options
	reservations portReservations
	// processes[i] is nil while node i is not running.
	processes []*nodeProcess
}

// StartCluster starts the nodes and returns when they are all ready. ctx bounds
// the start only. The caller must call StopCluster.
func StartCluster(ctx context.Context, options Options) (*Cluster, error) {
	options.Profile = cmp.Or(options.Profile, ProfileStandard)
	if err := control.ValidateProfile(options.Profile); err != nil {
		return nil, err
	}
	if options.NodeCount < 1 || options.Directory == "" {
		return nil, fmt.Errorf("NodeCount=%d Directory=%q: expected at least 1 node and a directory",
			options.NodeCount, options.Directory)
	}
	if options.Credentials == (Credentials{}) {
		options.Credentials = Credentials{AccessKeyID: rand.Text(), SecretAccessKey: rand.Text()}
	}
	cluster := &Cluster{options: options, processes: make([]*nodeProcess, options.NodeCount)}
	cluster.failure, cluster.reportFailure = context.WithCancelCause(context.Background())
	var err error
	listenAddress := cmp.Or(options.ListenAddress, "127.0.0.1:0")
	cluster.addresses, err = cluster.reservations.assignAddresses(ctx, options.Directory, listenAddress, options.NodeCount)
	if err == nil {
		cluster.Client, err = NewClient(cluster.GetURL(), options.Credentials)
	}
	for nodeIndex := 0; nodeIndex < options.NodeCount && err == nil; nodeIndex++ {
		err = cluster.RestartNode(ctx, nodeIndex)
	}
	if err == nil {
		err = cluster.WaitUntilReady(ctx)
	}
	if err != nil {
		_ = cluster.StopCluster() // A node's failure is already in err.
		return nil, err
	}
	return cluster, nil
}

// GetURL returns the store URL, which lists every node as an endpoint.
func (c *Cluster) GetURL() string { return FormatStoreURL(c.addresses) }

// GetCredentials returns the credentials that the nodes accept.
func (c *Cluster) GetCredentials() Credentials { return c.credentials }

// GetEnvironment returns the NAME=value entries that give a child process the
// cluster's credentials.
func (c *Cluster) GetEnvironment() []string {
	return []string{
		"AWS_ACCESS_KEY_ID=" + c.credentials.AccessKeyID,
		"AWS_SECRET_ACCESS_KEY=" + c.credentials.SecretAccessKey,
		"AWS_SESSION_TOKEN=",
	}
}

// StopCluster kills all nodes and keeps their data. It returns an error if a
// node had exited by itself.
func (c *Cluster) StopCluster() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for nodeIndex, process := range c.processes {
		if process != nil {
			process.killProcess()
			c.processes[nodeIndex] = nil
		}
	}
	c.reservations.releasePorts()
	return context.Cause(c.failure)
}

// WaitUntilExited returns when ctx ends or all nodes that are running now have
// exited. It passes the description of each exit to reportExit.
func (c *Cluster) WaitUntilExited(ctx context.Context, reportExit func(error)) {
	var group sync.WaitGroup
	c.mutex.Lock()
	for nodeIndex, process := range c.processes {
		if process != nil {
			group.Go(func() {
				select {
				case <-process.exited:
					reportExit(fmt.Errorf("node %d: %w", nodeIndex, process.exitError))
				case <-ctx.Done():
				}
			})
		}
	}
	c.mutex.Unlock()
	group.Wait()
}

// WaitUntilReady is Client.WaitUntilReady that also ends when a node fails.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.failure, func() { cancel(context.Cause(c.failure)) })()
	return c.Client.WaitUntilReady(ctx)
}

// SetProfile sets the profile of all nodes, including those that are restarted
// or resumed later.
func (c *Cluster) SetProfile(ctx context.Context, profile Profile) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.Client.SetProfile(ctx, profile); err != nil {
		return err
	}
	c.options.Profile = profile
	return nil
}

// KillNode sends SIGKILL to a node, if it is running, and waits for its exit.
func (c *Cluster) KillNode(ctx context.Context, nodeIndex int) error {
	return c.changeNode(nodeIndex, func(*nodeProcess) error {
		c.killNodeLocked(ctx, nodeIndex)
		return nil
	})
}

// RestartNode kills a node if it is running, and starts it on its data
// directory. It returns when the node listens; see WaitUntilReady.
func (c *Cluster) RestartNode(ctx context.Context, nodeIndex int) error {
	return c.changeNode(nodeIndex, func(*nodeProcess) error {
		c.killNodeLocked(ctx, nodeIndex)
		return c.startNodeLocked(ctx, nodeIndex)
	})
}

// WipeNode kills a node if it is running, deletes its data and starts it again.
// Call WaitUntilReady before the next WipeNode: a shard that has lost two of
// its three disks stays unavailable.
func (c *Cluster) WipeNode(ctx context.Context, nodeIndex int) error {
	if len(c.addresses) < MinNodeCountForWipe {
		return fmt.Errorf("NodeCount=%d: wiping a node requires at least %d", len(c.addresses), MinNodeCountForWipe)
	}
	return c.changeNode(nodeIndex, func(*nodeProcess) error {
		c.killNodeLocked(ctx, nodeIndex)
		if err := os.RemoveAll(c.GetNodeDirectory(nodeIndex)); err != nil {
			return err
		}
		return c.startNodeLocked(ctx, nodeIndex)
	})
}

// PauseNode sends SIGSTOP to a running node.
func (c *Cluster) PauseNode(ctx context.Context, nodeIndex int) error {
	return c.changeNode(nodeIndex, func(process *nodeProcess) error {
		c.saveCountersLocked(ctx, nodeIndex)
		return process.sendSignal(syscall.SIGSTOP)
	})
}

// ResumeNode sends SIGCONT to a running node.
func (c *Cluster) ResumeNode(ctx context.Context, nodeIndex int) error {
	return c.changeNode(nodeIndex, func(process *nodeProcess) error {
		if err := process.sendSignal(syscall.SIGCONT); err != nil {
			return err
		}
		return c.setNodeProfile(ctx, nodeIndex, c.options.Profile)
	})
}

// ThrottleNode stops a running node for 70 ms of every 100 ms, until ctx ends.
func (c *Cluster) ThrottleNode(ctx context.Context, nodeIndex int) error {
	var throttled *os.Process
	err := c.changeNode(nodeIndex, func(process *nodeProcess) error {
		if process == nil {
			return errNotRunning
		}
		throttled = process.command.Process
		return nil
	})
	if err != nil {
		return err
	}
	return ThrottleProcess(ctx, throttled)
}

// GetNodeDirectory returns the data directory of a node.
func (c *Cluster) GetNodeDirectory(nodeIndex int) string {
	return filepath.Join(c.options.Directory, "node-"+strconv.Itoa(nodeIndex))
}

func (c *Cluster) changeNode(nodeIndex int, change func(*nodeProcess) error) error {
	if err := c.validateNodeIndex(nodeIndex); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := change(c.processes[nodeIndex]); err != nil {
		return fmt.Errorf("node %d: %w", nodeIndex, err)
	}
	return nil
}

// saveCountersLocked reads a node's counters into the Client before they become
// unreadable. A node that does not answer keeps its previous reading.
func (c *Cluster) saveCountersLocked(ctx context.Context, nodeIndex int) {
	if process := c.processes[nodeIndex]; process != nil && !process.isPaused {
		_, _ = c.GetNodeStatus(ctx, nodeIndex)
	}
}

func (c *Cluster) killNodeLocked(ctx context.Context, nodeIndex int) {
	c.saveCountersLocked(ctx, nodeIndex)
	if process := c.processes[nodeIndex]; process != nil {
		process.killProcess()
		c.processes[nodeIndex] = nil
	}
}

func (c *Cluster) startNodeLocked(ctx context.Context, nodeIndex int) error {
	arguments := []string{
		"store", "node", "--exit-on-stdin-close",
		"--index", strconv.Itoa(nodeIndex),
		"--peers", strings.Join(c.addresses, ","),
		"--listen", c.addresses[nodeIndex],
		"--dir", c.GetNodeDirectory(nodeIndex),
		"--profile", string(c.options.Profile),
		"--seed", strconv.FormatUint(c.options.Seed, 10),
	}
	if settings, _ := control.ParseProfile(c.options.Profile); !settings.HasObjectLimits { // The profile has been validated.
		arguments = append(arguments, "--object-bandwidth", loopbackObjectBandwidth)
	}
	process, err := startProcess(c.options.BinaryPath, arguments, c.GetEnvironment(), c.options.Stderr,
		func(err error) { c.reportFailure(fmt.Errorf("node %d: %w", nodeIndex, err)) })
	if err != nil {
		return err
	}
	c.processes[nodeIndex] = process
	select {
	case <-process.listening:
		return nil
	case <-process.exited:
		return process.exitError
	case <-ctx.Done():
		return errors.Join(errors.New("node is not listening"), context.Cause(ctx))
	}
}
