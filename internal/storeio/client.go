// Package storeio turns single store requests into operations that end with a
// definite answer. It owns timeouts, hedging and backoff.
package storeio

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/clock"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// Client is one instance's access to the store, with the services that every layer above needs.
type Client struct {
	instance.Services
	*clock.Clock
	Requests        *telemetry.StoreRequests
	callCount       atomic.Int64
	startupGetCount atomic.Int64

	store                               objectstore.Store
	startedAt                           time.Time
	getLatency, putLatency, listLatency latencyTracker
	hasLoggedExpiration                 atomic.Bool
	hasMarkedVersioning                 atomic.Bool
	lastFailure                         atomic.Pointer[transientFailure]
	// unansweredSince is the uptime at the first request since the last definite reply, or 0.
	unansweredSince atomic.Int64
	exchangeCount   atomic.Int64
	// drainingPutCount counts the outstanding PUTs of the exchanges that have ended, and still wait for them.
	drainingPutCount atomic.Int64
	// stallMutex guards stallEndedAt, the time of the first reply after the last stall.
	stallMutex   sync.Mutex
	stallEndedAt time.Time
	// uploadSize is the bytes of the PUTs in flight.
	uploadSize atomic.Int64
	uploadRate uploadRate
	polls      pollStatistics
	// isUnverified means that the last ProbeFalseConditions failed.
	isUnverified atomic.Bool
	writeGate    atomic.Pointer[WriteGate]
	probes       singleflight.Group
}

// NewClient returns a Client, and checks the wall clock of settings against the time of store.
// The caller must call Close.
func NewClient(store objectstore.Store, settings *config.Config) (*Client, error) {
	if store == nil {
		return nil, fmt.Errorf("%w: store is nil", failure.ErrInvalidArgument)
	}
	recorder, err := telemetry.NewRecorder(settings)
	if err != nil {
		return nil, err
	}
	requests, err := telemetry.NewStoreRequests(settings)
	if err != nil {
		return nil, err
	}
	tasks := background.NewGroup()
	state := overload.NewState(overload.Environment{Tasks: tasks, MeasureLag: settings.MeasureLag, MaxLag: policy.GetMaxLag(settings), AddJitter: settings.AddJitter, HasPeers: settings.Peers != nil})
	client := &Client{Services: instance.Services{Settings: settings, Tasks: tasks, Telemetry: recorder, Overload: state}, Requests: requests, store: store, startedAt: time.Now()}
	client.Clock = clock.NewClock(clock.Environment{
		Services: client.Services, Store: store, GetUptime: client.GetUptime, GetRoundTrip: client.GetRoundTrip, OpenReports: client.openClockReports,
	})
	if settings.Peers != nil {
		state.WatchLag()
	}
	return client, nil
}

func (c *Client) openClockReports(name string) clock.ReportList {
	return ListObject[clock.Report]{Client: c, Name: name, Kind: codec.KindClockReports, PutItem: clock.PutReport, GetItem: clock.GetReport}
}

// GetUptime returns the time since NewClient, by the monotonic clock.
func (c *Client) GetUptime() time.Duration { return time.Since(c.startedAt) }

// Close drains background tasks until ctx ends, and stops every goroutine.
func (c *Client) Close(ctx context.Context) error {
	return c.Tasks.Close(ctx)
}

// GetRoundTrip returns the median duration of recent GETs.
func (c *Client) GetRoundTrip() time.Duration {
	return min(cmp.Or(time.Duration(c.getLatency.median.Load()), c.getLatency.getQuantile()/2), policy.MaxRoundTrip)
}

// GetSilence returns for how long the store has left all requests unanswered.
func (c *Client) GetSilence() time.Duration {
	if since := time.Duration(c.unansweredSince.Load()); since != 0 && c.exchangeCount.Load() > 0 {
		return c.GetUptime() - since
	}
	return 0
}

// GetSlowRoundTrip returns the 97th percentile of recent PUTs, or of GETs in an instance that has lately sent no PUT.
func (c *Client) GetSlowRoundTrip() time.Duration {
	if age := c.putLatency.getEstimateAge(); age > policy.LatencySampleLifetime && age > c.getLatency.getEstimateAge() {
		return c.getLatency.getQuantile()
	}
	return c.selectPutLatency().getQuantile()
}

// GetUsualRoundTrip is GetSlowRoundTrip without the effect of a few slow objects or servers.
func (c *Client) GetUsualRoundTrip() time.Duration {
	median := time.Duration(max(c.putLatency.median.Load(), c.getLatency.median.Load()))
	return min(c.GetSlowRoundTrip(), cmp.Or(median*7/4, policy.MaxRoundTrip))
}

// selectPutLatency returns the tracker of the GETs until that of the PUTs has a quantile.
func (c *Client) selectPutLatency() *latencyTracker {
	if c.putLatency.quantile.Load() == 0 {
		return &c.getLatency
	}
	return &c.putLatency
}

// GetDelay returns the duration of delay on this store.
func (c *Client) GetDelay(delay policy.Delay) time.Duration {
	return delay.GetDuration(c.GetSlowRoundTrip())
}
