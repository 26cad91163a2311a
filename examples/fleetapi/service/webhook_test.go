package service_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/examples/fleetapi/service"
)

// receiver is an http.RoundTripper that records the events of the requests that it accepts.
type receiver struct {
	status atomic.Int64

	mutex     sync.Mutex
	slugs     []string
	idsBySlug map[string]string
}

func newReceiver() *receiver {
	r := &receiver{idsBySlug: map[string]string{}}
	r.status.Store(http.StatusNoContent)
	return r
}

func (r *receiver) RoundTrip(request *http.Request) (*http.Response, error) {
	response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Location": {"/login"}}, Body: http.NoBody}
	if request.Method != http.MethodPost {
		return response, nil
	}
	var body struct {
		Items []struct{ ID, Org, Slug string }
	}
	if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
		return nil, err
	}
	if response.StatusCode = int(r.status.Load()); response.StatusCode != http.StatusNoContent {
		return response, nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, event := range body.Items {
		if event.ID == "" || event.ID != cmp.Or(r.idsBySlug[event.Slug], event.ID) || event.Org != "acme" {
			return nil, fmt.Errorf("event %+v has a wrong ID or org", event)
		}
		r.slugs, r.idsBySlug[event.Slug] = append(r.slugs, event.Slug), event.ID
	}
	return response, nil
}

// requireSlugs checks the events that arrive until the longest retry delay has passed, and forgets them.
func (r *receiver) requireSlugs(t *testing.T, expected ...string) {
	t.Helper()
	time.Sleep(2 * time.Minute)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !slices.Equal(r.slugs, expected) {
		t.Errorf("slugs=%q, expected %q", r.slugs, expected)
	}
	r.slugs = nil
}

func (f *fixture) startWebhook(instanceIndex int, transport http.RoundTripper) (stopWebhook func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	webhook := service.Webhook{DB: f.instances[instanceIndex].DB, Name: "billing", URL: "http://127.0.0.1/events", Transport: transport, Logger: slog.New(slog.DiscardHandler)}
	results := make(chan error)
	go func() { results <- webhook.DeliverEvents(ctx) }()
	return func() {
		cancel()
		if err := <-results; err != nil {
			f.t.Errorf("DeliverEvents: %v", err)
		}
	}
}

func TestWebhookContinuesOnAnotherInstance(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		r := newReceiver()
		stopWebhook := f.startWebhook(0, r)
		r.requireSlugs(t)
		f.publishConfig(http.StatusCreated, "first")
		r.requireSlugs(t, "first")
		stopWebhook()
		f.publishConfig(http.StatusCreated, "second")
		f.publishConfig(http.StatusCreated, "third")
		defer f.startWebhook(1, r)()
		r.requireSlugs(t, "second", "third")
	})
}

func TestWebhookRepeatsEventsUntilReceiverAcceptsThem(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		r := newReceiver()
		defer f.startWebhook(0, r)()
		r.requireSlugs(t)
		for slug, status := range map[string]int64{"refused": http.StatusServiceUnavailable, "redirected": http.StatusFound} {
			r.status.Store(status)
			f.publishConfig(http.StatusCreated, slug)
			r.requireSlugs(t)
			r.status.Store(http.StatusNoContent)
			r.requireSlugs(t, slug)
		}
	})
}

// interruptingTransport calls interrupt before each request.
type interruptingTransport struct {
	*receiver
	interrupt func()
}

func (i interruptingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	i.interrupt()
	return i.receiver.RoundTrip(request)
}

func TestWebhookRepeatsEventWhoseCursorWasNotSaved(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		r := newReceiver()
		stopWebhook := f.startWebhook(0, interruptingTransport{r, f.instances[0].DisconnectStore})
		r.requireSlugs(t)
		f.services = f.services[1:]
		f.publishConfig(http.StatusCreated, "first")
		r.requireSlugs(t, "first")
		stopWebhook()
		f.instances[0].ReconnectStore()
		defer f.startWebhook(1, r)()
		r.requireSlugs(t, "first")
	})
}
