package workload

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
)

// streamFeeds is above the other streams of NewRandom in this package, except streamSnapshots.
const streamFeeds = 2 * streamThresholds

// consumerGroup follows one feed in short requests to random instances, and keeps dividing and joining it.
type consumerGroup struct {
	driver *Driver
	// clients has the timestamps that the clients of the profile know.
	clients *generator
	random  Random
	// selection has the fields that all requests have in common.
	selection checker.FeedRequest
	// cursors together continue the feed. It is empty until the feed has started.
	cursors []checker.FeedCursor
}

// drawConsumerGroupsLocked returns none for most profiles, because a feed pushes intents and advances clocks, which hides faults of other reads.
func (d *Driver) drawConsumerGroupsLocked(clients *generator) (groups []*consumerGroup) {
	r := NewRandom(d.seed, streamFeeds+uint64(len(d.generators)))
	for range DrawElement(r, 0, 0, 0, 1, 2) {
		g := &consumerGroup{driver: d, clients: clients, random: NewRandom(d.seed, r.Uint64())}
		switch g.selection.IsOrdered = r.DrawBool(0.4); {
		case r.DrawBool(0.15):
			g.selection.HasAllKeys = true
		case r.DrawBool(clients.tableRate):
			g.selection.Query.Table = clients.table
		default:
			g.selection.Query = (&generator{Profile: clients.Profile, random: r}).drawKeyQuery()
			g.selection.Query.Reverse, g.selection.Query.Limit = false, 0
		}
		groups = append(groups, g)
	}
	return groups
}

// runConsumers returns when ctx has ended and the running requests are answered.
func (g *consumerGroup) runConsumers(ctx context.Context) {
	r := g.random
	for background.SleepFor(ctx, r.DrawDuration(10*time.Millisecond, time.Second)) == nil {
		switch {
		case len(g.cursors) == 0:
			request := g.drawFollowRequest()
			if request.Feed.StartsNow = r.DrawBool(0.3); !request.Feed.StartsNow && r.DrawBool(0.6) {
				request.Feed.After = g.drawTimestamp()
			}
			g.cursors = g.driver.continueFeed(g.drawInstance(), request)
		case r.DrawBool(0.35):
			r.Shuffle(len(g.cursors), func(i, j int) { g.cursors[i], g.cursors[j] = g.cursors[j], g.cursors[i] })
			count := r.DrawInt(1, len(g.cursors))
			request := checker.Request{Kind: checker.KindDivideFeed, Timeout: defaultTimeout, Feed: &checker.FeedRequest{Cursors: g.cursors[:count], Count: r.DrawInt(1, 3)}}
			g.cursors = slices.Concat(g.cursors[count:], g.driver.continueFeed(g.drawInstance(), request))
		default:
			g.followParts()
		}
	}
}

func (g *consumerGroup) drawInstance() int { return g.random.IntN(g.driver.instanceCount) }

// drawTimestamp returns the timestamp of a new snapshot, one at or just below a commit, or 0.
func (g *consumerGroup) drawTimestamp() uint64 {
	if g.random.DrawBool(0.5) {
		return g.driver.RunRequest(g.drawInstance(), checker.Request{Kind: checker.KindOpenSnapshot, Timeout: defaultTimeout}).Response.SnapshotTimestamp
	}
	g.driver.mutex.Lock()
	defer g.driver.mutex.Unlock()
	if len(g.clients.timestamps) == 0 {
		return 0
	}
	return (&generator{random: g.random, timestamps: g.clients.timestamps}).drawTimestamp()
}

func (g *consumerGroup) drawFollowRequest(cursors ...checker.FeedCursor) checker.Request {
	r, feed := g.random, g.selection
	feed.Cursors, feed.Count = cursors, DrawElement(r, 2, 3, 5, 100, 100)
	feed.IsOrdered, feed.CheckpointInterval = feed.IsOrdered != r.DrawBool(0.15), DrawElement(r, 0, 0, 300*time.Millisecond)
	return checker.Request{Kind: checker.KindFollowFeed, Timeout: r.DrawDuration(200*time.Millisecond, 4*time.Second), Feed: &feed}
}

// followParts continues all cursors concurrently.
func (g *consumerGroup) followParts() {
	var consumers sync.WaitGroup
	for index, cursor := range g.cursors {
		instanceIndex, request := g.drawInstance(), g.drawFollowRequest(cursor)
		if g.random.DrawBool(0.15) {
			request.Feed.Until = g.drawTimestamp()
		}
		consumers.Go(func() { g.cursors[index] = g.driver.continueFeed(instanceIndex, request)[0] })
	}
	consumers.Wait()
}

// continueFeed runs request, and returns the cursors that replace those of the request.
func (d *Driver) continueFeed(instanceIndex int, request checker.Request) []checker.FeedCursor {
	if operation := d.RunRequest(instanceIndex, request); operation.Response.Status == checker.StatusOK {
		return operation.ListFeedCursors()
	}
	return request.Feed.Cursors
}

// listFinalFeedRequests returns the requests that follow every feed up to the last commit.
func (d *Driver) listFinalFeedRequests(instanceIndex int) (requests []checker.Request) {
	// After a failure, which is a violation, the feeds end at once.
	until := cmp.Or(d.RunRequiredRequest(instanceIndex, checker.Request{Kind: checker.KindOpenSnapshot}).Response.SnapshotTimestamp, 1)
	for _, clients := range d.generators {
		for _, g := range clients.consumerGroups {
			for _, cursor := range g.cursors {
				feed := g.selection
				feed.Cursors, feed.Until = []checker.FeedCursor{cursor}, until
				requests = append(requests, checker.Request{Kind: checker.KindFollowFeed, Timeout: finalAdminTimeout, Feed: &feed})
			}
		}
	}
	return requests
}
