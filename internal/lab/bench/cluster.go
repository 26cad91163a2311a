package bench

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/storecluster"
)

// lostNodeIndex is the same for every loss, so that no shard loses two of its disks.
const lostNodeIndex = 0

// localCluster is the storage nodes that a benchmark has started.
type localCluster struct {
	*storecluster.Cluster
	// nodeBandwidth is Options.NodeBandwidth.
	nodeBandwidth float64
	// lossMutex makes a loss wait for the replacement that ends the previous one.
	lossMutex sync.Mutex
}

// SetProfile also limits the links, except with ProfileNone, which loads and checks the data.
func (c *localCluster) SetProfile(ctx context.Context, profile storecluster.Profile) error {
	err, bandwidth := c.Cluster.SetProfile(ctx, profile), c.nodeBandwidth
	if profile == storecluster.ProfileNone {
		bandwidth = 0
	}
	for nodeIndex := 0; c.nodeBandwidth > 0 && nodeIndex < c.GetNodeCount(); nodeIndex++ {
		// An overloaded link delays this request too.
		linkErr := c.ThrottleLink(ctx, nodeIndex, bandwidth)
		if bandwidth > 0 {
			err = errors.Join(err, linkErr)
		}
	}
	return err
}

// replaceNode kills a node, and starts an empty one at replaceTime.
func (c *localCluster) replaceNode(ctx context.Context, replaceTime time.Time) error {
	c.lossMutex.Lock()
	defer c.lossMutex.Unlock()
	if err := c.KillNode(ctx, lostNodeIndex); err != nil {
		return err
	}
	sleepFor(ctx, time.Until(replaceTime))
	if err := c.WipeNode(ctx, lostNodeIndex); err != nil {
		return err
	}
	return c.ThrottleLink(ctx, lostNodeIndex, c.nodeBandwidth)
}
