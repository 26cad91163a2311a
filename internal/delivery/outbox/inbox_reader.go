package outbox

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// inboxReaders has a reader for each busy head that the instance owns, by start key. Its mutex guards them too.
type inboxReaders struct {
	mutex   sync.Mutex
	byStart map[string]*inboxReader
}

type inboxReader struct {
	*Service
	start    string
	revision uint64
	inboxes  [policy.MaxInboxCount]inboxState
	// writeRate is the PUTs per second of all inboxes, as of receivedAt.
	writeRate  float64
	receivedAt time.Time
}

type inboxState struct {
	// namedAt is the time of the last new revision whose InboxCount included the inbox.
	namedAt   time.Time
	isReading bool
	// eTag and serials belong to the goroutine that reads.
	eTag    objectstore.ETag
	serials []uint64
}

// SelectInboxCount returns the InboxCount of a revision that this instance writes as the owner.
func (s *Service) SelectInboxCount(next *head.Head) uint64 {
	s.readers.mutex.Lock()
	defer s.readers.mutex.Unlock()
	roundTrip, writeRate := s.store.GetSlowRoundTrip(), 0.0
	if r := s.readers.byStart[next.Keys.Start]; r != nil {
		writeRate = r.getWriteRateLocked()
	}
	switch count := max(policy.GetInboxCount(writeRate, roundTrip)+1, next.Load.InboxCount) - 1; {
	case s.Settings.CombineRate == 0:
		return 0
	case s.Overload.IsFallingBack() && next.Load.InboxCount > 0: // The head has a mailbox.
		return max(count, 2) // That count lengthens head.Load.GetResultRetention.
	case next.GetRevisionRate(s.store.GetConvergentMicros()) < policy.GetMinInboxRevisionRate(roundTrip):
		return 0
	default:
		return count
	}
}

// hasBecomeIdle reports whether the inboxes that view names are left from an earlier load.
func (s *Service) hasBecomeIdle(view *delivery.View) bool {
	return view.Head.GetRevisionRate(s.store.GetConvergentMicros()) < policy.GetMinInboxRevisionRate(s.store.GetSlowRoundTrip())/2
}

// noticeInboxes makes the owner of view's head read the inboxes that view names.
func (s *Service) noticeInboxes(view *delivery.View) {
	if view.Load.InboxCount == 0 || !s.host.IsActingOwner(view.Keys.Start) || s.hasBecomeIdle(view) {
		return
	}
	s.readers.mutex.Lock()
	defer s.readers.mutex.Unlock()
	r := s.readers.byStart[view.Keys.Start]
	if r == nil {
		r = &inboxReader{Service: s, start: strings.Clone(view.Keys.Start)}
		s.readers.byStart[r.start] = r
		s.Tasks.StartGoroutine(r.pollInboxes)
	}
	if view.Revision > r.revision {
		r.revision = view.Revision
		for index := range min(view.Load.InboxCount, policy.MaxInboxCount) {
			r.inboxes[index].namedAt = time.Now()
		}
	}
}

func (r *inboxReader) getRateWindow() float64 {
	return r.store.GetDelay(policy.InboxMemory).Seconds() / 2
}

func (r *inboxReader) getWriteRateLocked() float64 {
	return r.writeRate * math.Exp(-time.Since(r.receivedAt).Seconds()/r.getRateWindow())
}

func (r *inboxReader) pollInboxes(ctx context.Context) {
	for {
		if interval, isNamed := r.startReads(); !isNamed || background.SleepFor(ctx, r.store.GetDelay(interval)) != nil {
			return
		}
	}
}

// startReads reads each inbox that was named recently, and returns the time until the next call. If there is none, it removes r.
func (r *inboxReader) startReads() (interval policy.Interval, isNamed bool) {
	r.readers.mutex.Lock()
	defer r.readers.mutex.Unlock()
	memory, namedCount := r.store.GetDelay(policy.InboxMemory), uint64(0)
	for index := range r.inboxes {
		state := &r.inboxes[index]
		if time.Since(state.namedAt) > memory {
			break
		}
		if namedCount++; !state.isReading {
			state.isReading = true
			r.Tasks.StartGoroutine(func(ctx context.Context) { r.readInbox(ctx, r.getInboxName(r.start, uint64(index)), state) })
		}
	}
	if isNamed = namedCount > 0; !isNamed {
		delete(r.readers.byStart, r.start)
	}
	if time.Since(r.receivedAt) < memory {
		return policy.GetInboxInterval(namedCount), isNamed
	}
	return policy.InboxInterval, isNamed
}

func (r *inboxReader) readInbox(ctx context.Context, name string, state *inboxState) {
	ctx, cancel := context.WithTimeout(ctx, r.store.GetDelay(policy.CombinerRequestTimeout))
	defer cancel()
	var requests []*head.Request
	if object, err := r.store.GetObject(ctx, name, state.eTag); err == nil {
		var serials []uint64
		for _, posted := range decodeContent(codec.KindOutbox, object.Body).entries {
			// An entry from before the first read is probably settled. If its sender's clock is only wrong, that posts again.
			isOld := state.eTag == objectstore.NoETag && head.GetDistance(r.store.GetConvergentMicros(), posted.serial) > uint64(r.Settings.MaxOutboxAge.Microseconds())
			if serials = append(serials, posted.serial); !isOld && !slices.Contains(state.serials, posted.serial) {
				r.Telemetry.CountEvent(telemetry.CombineReceived)
				requests = append(requests, posted.request)
			}
		}
		state.eTag, state.serials = object.ETag, serials
	} else if !errors.Is(err, objectstore.ErrNotFound) && !errors.Is(err, objectstore.ErrNotModified) {
		r.Telemetry.ReportFailure(ctx, "read inbox", err)
	}
	r.receiveRequests(ctx, requests, time.Now().Add(-r.store.GetDelay(policy.InboxMemory)))

	r.readers.mutex.Lock()
	defer r.readers.mutex.Unlock()
	if state.isReading = false; len(requests) > 0 {
		r.writeRate, r.receivedAt = r.getWriteRateLocked()+1/r.getRateWindow(), time.Now()
	}
}
