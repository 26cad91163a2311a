package service

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

const (
	maxWebhookEventCount = 500
	webhookTimeout       = 10 * time.Second
	minWebhookDelay      = time.Second
	maxWebhookDelay      = time.Minute
)

// Webhook posts the audit events of all orgs to URL: at least once, and those of each org in order. It saves its
// cursor in the database under Name, so any process can continue it. A new Name starts with the next event.
type Webhook struct {
	DB        *ledger.DB
	Name, URL string
	Transport http.RoundTripper
	Logger    *slog.Logger
}

type webhookEvent struct {
	// ID is the same in every delivery of the event, so that a receiver can ignore repetitions.
	ID   string    `json:"id"`
	Org  string    `json:"org"`
	Time time.Time `json:"time"`
	auditEvent
	position table.Position
}

// webhookProgress is what a try has achieved, and has not saved.
type webhookProgress struct {
	// firstCursor is that of the first batch, which has no changes.
	firstCursor string
	// postedPositions has the accepted events after the saved cursor.
	postedPositions map[table.Position]bool
}

// DeliverEvents returns nil when ctx ends. After a failure, it starts again from the saved cursor, unless that can never succeed.
func (w *Webhook) DeliverEvents(ctx context.Context) error {
	progress := webhookProgress{postedPositions: map[table.Position]bool{}}
	for delay := minWebhookDelay; ; delay = min(2*delay, maxWebhookDelay) {
		err := w.followEvents(ctx, &progress, func() { delay = minWebhookDelay })
		if ctx.Err() != nil {
			return nil
		}
		if errors.Is(err, ledger.ErrHistoryUnavailable) || errors.Is(err, ledger.ErrInvalidArgument) || errors.Is(err, ledger.ErrClosed) {
			return err
		}
		w.Logger.WarnContext(ctx, "webhook failed", "name", w.Name, "retry_delay", delay, "error", err)
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

// followEvents continues from the saved cursor and from progress.
func (w *Webhook) followEvents(ctx context.Context, progress *webhookProgress, reportProgress func()) error {
	saved, err := webhookCursors.LoadRecord(ctx, w.DB, w.Name)
	if err != nil && !errors.Is(err, ledger.ErrNotFound) {
		return err
	}
	cursor := saved.Value
	options := ledger.FeedOptions{Cursor: cmp.Or(cursor, progress.firstCursor), StartsNow: true, AcceptsRemovals: true}
	for batch, err := range auditLog.FollowChanges(ctx, w.DB, table.Query{}, options) {
		if err != nil {
			return err
		}
		progress.firstCursor = cmp.Or(progress.firstCursor, batch.Cursor)
		for _, gap := range batch.Gaps {
			w.Logger.WarnContext(ctx, "events may have been removed before their delivery", "name", w.Name, "until", gap.Timestamp.GetTime())
		}
		events := listEvents(batch.Changes)
		unposted := slices.DeleteFunc(slices.Clone(events), func(event webhookEvent) bool { return progress.postedPositions[event.position] })
		for chunk := range slices.Chunk(unposted, maxWebhookEventCount) {
			if err := w.postEvents(ctx, chunk); err != nil {
				return err
			}
			for _, event := range chunk {
				progress.postedPositions[event.position] = true
			}
			reportProgress()
		}
		if batch.Cursor != cursor {
			if err := w.saveCursor(ctx, cursor, batch.Cursor); err != nil {
				return err
			}
			cursor = batch.Cursor
			reportProgress()
		}
		for _, event := range events {
			delete(progress.postedPositions, event.position)
		}
	}
	return nil
}

func listEvents(changes []table.Record[string, auditEvent]) (events []webhookEvent) {
	for _, change := range changes {
		if change.Exists { // The deletion of an event, as with its org, is a change too.
			// Each transaction of the service appends one event. A restore of the org writes it again.
			timestamp, id := change.Position.GetAppendCommit()
			events = append(events, webhookEvent{id.String(), change.Key, timestamp.GetTime().UTC(), change.Value, change.Position})
		}
	}
	return events
}

// saveCursor replaces only previous, so that a process which was paused cannot move the cursor back.
func (w *Webhook) saveCursor(ctx context.Context, previous, next string) error {
	_, err := w.DB.RunTransaction(ctx, func(tx *ledger.Tx) error {
		saved, err := webhookCursors.GetRecords(tx, w.Name)
		if err == nil && saved[0].Value != previous {
			return errors.New("another process has advanced the cursor")
		}
		webhookCursors.PutRecord(tx, w.Name, next)
		return err
	})
	return err
}

func (w *Webhook) postEvents(ctx context.Context, events []webhookEvent) error {
	body, err := json.Marshal(page[webhookEvent]{Items: events})
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	// A redirect can turn the POST into a GET, whose success would lose the events.
	client := http.Client{Transport: w.Transport, Timeout: webhookTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := client.Do(request)
	if err != nil {
		return errors.Unwrap(err) // The *url.Error names the URL, which may contain a secret.
	}
	defer response.Body.Close()
	if response.StatusCode < http.StatusOK || response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("the receiver answered with status %d", response.StatusCode)
	}
	return nil
}
