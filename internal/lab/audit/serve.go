package audit

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/storeurl"
)

const (
	// counterInterval is the time between the reports of a process's counters.
	counterInterval = 250 * time.Millisecond
	// injectedLag is the wait for a CPU that a process measures during a LagDuration.
	injectedLag = 200 * time.Millisecond
)

// clientSettings is the first message to a client process.
type clientSettings struct {
	StoreURL                                                       string
	UsesPeers, UsesReadLeases, UsesDedicatedStatus, HidesStoreTime bool
	HasLowThresholds, DeclinesCombinerRole                         bool
	StoreClockOffset                                               time.Duration
	// Boundaries, if set, makes the process create the database with these partitions.
	Boundaries []string
}

// clientMessage is every later message. One field is set.
type clientMessage struct {
	Request                                        *Request
	ClockOffset, StoreClockOffset                  time.Duration
	StoreCutDuration, PeerCutDuration, LagDuration time.Duration
	OutboxRejectionDuration, OutboxDelayDuration   time.Duration
	HeadStallPeriod                                time.Duration
}

var errOutboxRejected = fmt.Errorf("injected fault: %w", objectstore.ErrRejected)

// outage is the period of a fault.
type outage struct{ endTime atomic.Int64 }

func (o *outage) setDuration(duration time.Duration) {
	o.endTime.Store(time.Now().Add(duration).UnixNano())
}

func (o *outage) getRemainingTime() time.Duration { return time.Until(time.Unix(0, o.endTime.Load())) }

func (o *outage) waitUntilEnded(ctx context.Context) error {
	if remaining := o.getRemainingTime(); remaining > 0 {
		return background.SleepFor(ctx, remaining)
	}
	return nil
}

// interruptibleStore withholds replies during an outage. A PUT of that period takes
// effect at a random time in it, even if its caller has timed out.
type interruptibleStore struct {
	store objectstore.Store
	outage
	// outboxRejection is the period in which the PUTs of outboxes and inboxes get errOutboxRejected.
	outboxRejection outage
	// outboxDelay is the period until whose end those PUTs do not take effect. Their replies follow after outboxReplyDelay.
	outboxDelay outage
	// A PUT of a head in headStallPeriod takes effect. The replies for that head are then withheld for headStallDuration.
	headStallPeriod outage
	// stalledHeads has an *outage for the name of each such head.
	stalledHeads sync.Map
	hidesTime    bool
	clockOffset  atomic.Int64
}

func (s *interruptibleStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	object, err := s.store.GetObject(ctx, name, cachedETag)
	if err := errors.Join(s.waitUntilEnded(ctx), s.waitWhileHeadIsStalled(ctx, name)); err != nil {
		return objectstore.Object{}, err
	}
	return object, err
}

func (s *interruptibleStore) ListObjects(ctx context.Context, prefix, token string) (objectstore.ListPage, error) {
	if err := s.waitUntilEnded(ctx); err != nil {
		return objectstore.ListPage{}, err
	}
	return s.store.ListObjects(ctx, prefix, token)
}

func (s *interruptibleStore) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	if strings.Contains(name, "/outboxes/") {
		if delay := s.outboxDelay.getRemainingTime(); delay > 0 {
			time.Sleep(delay)
			ctx = context.WithoutCancel(ctx)
			defer time.Sleep(outboxReplyDelay)
		}
		if s.outboxRejection.getRemainingTime() > 0 {
			return objectstore.NoETag, errOutboxRejected
		}
	}
	if s.headStallPeriod.getRemainingTime() > 0 && strings.Contains(name, "/heads/") {
		stall := &outage{}
		stall.setDuration(headStallDuration)
		s.stalledHeads.Store(name, stall)
	}
	remaining := s.getRemainingTime()
	if remaining <= 0 {
		eTag, err := s.store.PutObject(ctx, name, body, expectedETag)
		if err := s.waitWhileHeadIsStalled(ctx, name); err != nil {
			return objectstore.NoETag, err
		}
		return eTag, err
	}
	time.AfterFunc(rand.N(remaining), func() {
		_, _ = s.store.PutObject(context.WithoutCancel(ctx), name, body, expectedETag) // The reply is lost.
	})
	return objectstore.NoETag, errors.Join(io.ErrUnexpectedEOF, s.waitUntilEnded(ctx))
}

func (s *interruptibleStore) waitWhileHeadIsStalled(ctx context.Context, name string) error {
	value, _ := s.stalledHeads.Load(name)
	if stall, isStalled := value.(*outage); isStalled {
		return stall.waitUntilEnded(ctx)
	}
	return nil
}

func (s *interruptibleStore) GetTimeBounds() (objectstore.TimeBounds, bool) {
	bounds, isKnown := objectstore.GetTimeBounds(s.store)
	offset := time.Duration(s.clockOffset.Load())
	return objectstore.TimeBounds{Earliest: bounds.Earliest.Add(offset), Latest: bounds.Latest.Add(offset)}, isKnown && !s.hidesTime
}

// interruptibleListener delays what its connections receive until the end of an outage.
type interruptibleListener struct {
	net.Listener
	outage
}

func (l *interruptibleListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return interruptibleConnection{connection, &l.outage}, nil
}

type interruptibleConnection struct {
	net.Conn
	*outage
}

func (c interruptibleConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	time.Sleep(c.getRemainingTime())
	return byteCount, err
}

// ServeClient is the body of a client process. It executes the requests of input concurrently until input ends.
func ServeClient(ctx context.Context, input io.Reader, output io.Writer) error {
	decoder, encoder := gob.NewDecoder(input), gob.NewEncoder(output)
	var settings clientSettings
	err := decoder.Decode(&settings)
	if err != nil {
		return err
	}
	store := &interruptibleStore{hidesTime: settings.HidesStoreTime}
	if store.store, err = storeurl.OpenStore(ctx, settings.StoreURL); err != nil {
		return err
	}
	store.clockOffset.Store(int64(settings.StoreClockOffset))
	var clockOffset atomic.Int64
	var lag outage
	var tenantCalls tenantClient
	options := []ledger.Option{
		ledger.WithLogger(slog.New(slog.DiscardHandler)),
		// This uses a private API: the operating system has no wall clock per process.
		func(c *config.Config) {
			c.BeforeFlip = tenantCalls.waitWhileStalled
			c.GetWallTime = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
			c.MeasureLag = func(ctx context.Context, interval time.Duration) time.Duration {
				added := min(max(lag.getRemainingTime(), 0), injectedLag)
				return added + background.MeasureSchedulingDelay(ctx, interval+added)
			}
		},
	}
	if settings.HasLowThresholds {
		options = append(options, lowerThresholds)
	}
	listener := &interruptibleListener{}
	if settings.UsesPeers {
		if listener.Listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			return err
		}
		options = append(options, ledger.WithPeers(listener, ""))
	}
	if settings.UsesReadLeases {
		options = append(options, ledger.WithReadLeases(config.RecommendedReadLeaseDuration), func(c *config.Config) { c.MinLeasedReadCount = 1 })
	}
	if settings.DeclinesCombinerRole {
		options = append(options, ledger.WithoutCombinerRole())
	}
	if settings.UsesDedicatedStatus {
		options = append(options, ledger.WithStatusPlacement(ledger.DedicatedStatus))
	}
	openContext, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if settings.Boundaries != nil {
		if err := createDatabase(openContext, store, settings.Boundaries); err != nil {
			return err
		}
	}
	db, err := ledger.OpenDatabase(openContext, store, options...)
	if err != nil {
		return err
	}
	go func() {
		for background.SleepFor(ctx, counterInterval) == nil {
			_ = encoder.Encode(Response{Counters: engine.UnwrapHandle(db).GetResolver().Telemetry.GetCounters()}) // It fails only if the parent has exited.
		}
	}()
	for {
		var message clientMessage
		switch err := decoder.Decode(&message); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case message.Request != nil:
			go func() {
				_ = encoder.Encode(client{db, store, &tenantCalls}.executeRequest(ctx, message.Request)) // It fails only if the parent has exited.
			}()
		case message.StoreCutDuration != 0:
			store.setDuration(message.StoreCutDuration)
		case message.PeerCutDuration != 0:
			listener.setDuration(message.PeerCutDuration)
		case message.OutboxRejectionDuration != 0:
			store.outboxRejection.setDuration(message.OutboxRejectionDuration)
		case message.OutboxDelayDuration != 0:
			store.outboxDelay.setDuration(message.OutboxDelayDuration)
		case message.HeadStallPeriod != 0:
			store.headStallPeriod.setDuration(message.HeadStallPeriod)
		case message.LagDuration != 0:
			lag.setDuration(message.LagDuration)
		case message.StoreClockOffset != 0:
			store.clockOffset.Store(int64(message.StoreClockOffset))
		default:
			clockOffset.Store(int64(message.ClockOffset))
		}
	}
}
