package storecluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"
)

// Free ports are drawn below the kernel's ephemeral range, so that no outgoing
// connection takes a node's port while the node is down.
const (
	minPort         = 16384
	portCount       = 16384
	maxPortAttempts = 100
)

// portReservations keeps other clusters from drawing a node's port while the node
// is not listening: before its start, and between a kill and a restart. The lock
// is the UDP port of the same number, which the kernel releases with the process.
type portReservations []net.PacketConn

func (r *portReservations) reservePort(ctx context.Context, address string) error {
	socket, err := new(net.ListenConfig).ListenPacket(ctx, "udp", address)
	if err == nil {
		*r = append(*r, socket)
	}
	return err
}

func (r *portReservations) releasePorts() {
	for _, socket := range *r {
		socket.Close()
	}
	*r = nil
}

// assignAddresses returns the nodes' addresses. It saves the ports in directory,
// so that a restarted cluster has the same store URL. The caller must call
// releasePorts, also after an error.
func (r *portReservations) assignAddresses(ctx context.Context, directory, listenAddress string, nodeCount int) ([]string, error) {
	host, firstPort, err := net.SplitHostPort(listenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen address: %w", err)
	}
	if host == "" {
		host = "0.0.0.0"
	}
	path := filepath.Join(directory, "ports")
	saved, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	ports := strings.Fields(string(saved))
	if len(ports) == 0 {
		ports = make([]string, nodeCount)
	}
	if len(ports) != nodeCount {
		return nil, fmt.Errorf("directory %q holds a cluster of %d nodes, not %d", directory, len(ports), nodeCount)
	}
	if firstPort != "0" {
		if err := probeAddress(ctx, net.JoinHostPort(host, firstPort)); err != nil {
			return nil, err
		}
		ports[0] = firstPort
	}
	addresses := make([]string, nodeCount)
	for nodeIndex, port := range ports {
		if port == "" || slices.Contains(ports[:nodeIndex], port) {
			if ports[nodeIndex], err = r.reserveFreePort(ctx, host, ports); err != nil {
				return nil, err
			}
		} else {
			// The port is fixed. If it is in use, the node reports that.
			_ = r.reservePort(ctx, net.JoinHostPort(host, port))
		}
		addresses[nodeIndex] = net.JoinHostPort(host, ports[nodeIndex])
	}
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return nil, err
	}
	// Each node syncs directory when it opens its own below it, before the cluster is ready.
	return addresses, renameio.WriteFile(path, []byte(strings.Join(ports, "\n")+"\n"), 0o600)
}

func (r *portReservations) reserveFreePort(ctx context.Context, host string, assignedPorts []string) (string, error) {
	var err error
	for range maxPortAttempts {
		port := strconv.Itoa(minPort + rand.IntN(portCount))
		if slices.Contains(assignedPorts, port) {
			continue
		}
		// The probe comes second, because it would make the node of another cluster fail to listen.
		address := net.JoinHostPort(host, port)
		if err = r.reservePort(ctx, address); err != nil {
			continue
		}
		if err = probeAddress(ctx, address); err == nil {
			return port, nil
		}
	}
	return "", fmt.Errorf("no free port on host %q: %w", host, err)
}

func probeAddress(ctx context.Context, address string) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}
