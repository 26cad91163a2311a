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
	"strconv"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

const (
	maxWebhookEventCount = 500
	webhookTimeout       = 10 * time.Second
	minWebhookDelay      = time.Second
	maxWebhookDelay      = time.Minute
	webhookLeaseDuration = 15 * time.Second
)

// Webhook posts the audit events of all orgs to URL: at least once, and those of each org in order. It saves its
// cursor in the database under Name, so any process can continue it. A new Name starts with the next event.
// Of several processes with one Name, that with the lease posts, and the others wait.
type Webhook struct {
	DB        *ledger.DB
	Name, URL string
	// Holder names the process in the lease.
	Holder    string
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
	// firstCursor is where the name starts while it has no saved cursor.
	firstCursor string
	// postedPositions has the accepted events after the saved cursor.
	postedPositions map[table.Position]bool
}

// DeliverEvents returns nil when ctx ends. After a failure, it starts again from the saved cursor, unless that can never succeed.
func (w *Webhook) DeliverEvents(ctx context.Context) error {
	progress := webhookProgress{postedPositions: map[table.Position]bool{}}
	for delay := minWebhookDelay; ; delay = min(2*delay, maxWebhookDelay) {
		err := w.findFirstCursor(ctx, &progress)
		if err == nil {
			err = webhookLeases.RunWithLease(ctx, w.DB, w.Name, w.Holder, webhookLeaseDuration, func(ctx context.Context, lease table.Lease[string]) error {
				return w.followEvents(ctx, lease, &progress, func() { delay = minWebhookDelay })
			})
		}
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

// findFirstCursor precedes the wait for the lease, so that a new name misses no event of that time.
func (w *Webhook) findFirstCursor(ctx context.Context, progress *webhookProgress) error {
	if progress.firstCursor != "" {
		return nil
	}
	saved, err := webhookCursors.LoadRecord(ctx, w.DB, w.Name)
	if progress.firstCursor = saved.Value; !errors.Is(err, ledger.ErrNotFound) {
		return err
	}
	for batch, err := range auditLog.FollowChanges(ctx, w.DB, table.Query{}, ledger.FeedOptions{StartsNow: true}) {
		progress.firstCursor = batch.Cursor
		return err
	}
	return nil
}

// followEvents continues from the saved cursor and from progress.
func (w *Webhook) followEvents(ctx context.Context, lease table.Lease[string], progress *webhookProgress, reportProgress func()) error {
	saved, err := webhookCursors.LoadRecord(ctx, w.DB, w.Name)
	if err != nil && !errors.Is(err, ledger.ErrNotFound) {
		return err
	}
	cursor := saved.Value
	options := ledger.FeedOptions{Cursor: cmp.Or(cursor, progress.firstCursor), AcceptsRemovals: true, Name: w.Name}
	for batch, err := range auditLog.FollowChanges(ctx, w.DB, table.Query{}, options) {
		if err != nil {
			return err
		}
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
			if err := w.saveCursor(ctx, lease, batch.Cursor); err != nil {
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
			// A restore of the org writes an event again, in another transaction.
			timestamp, transactionID := change.Position.GetAppendCommit()
			id := transactionID.String()
			if index := change.Position.GetAppendIndex(); index > 0 { // The service appends one event per transaction, and other writers any count.
				id += "-" + strconv.Itoa(index)
			}
			events = append(events, webhookEvent{id, change.Key, timestamp.GetTime().UTC(), change.Value, change.Position})
		}
	}
	return events
}

// saveCursor checks lease, so that a process which was paused cannot move the cursor back.
func (w *Webhook) saveCursor(ctx context.Context, lease table.Lease[string], cursor string) error {
	_, err := w.DB.RunTransaction(ctx, func(tx *ledger.Tx) error {
		webhookCursors.PutRecord(tx, w.Name, cursor)
		return webhookLeases.CheckLease(tx, lease)
	})
	return err
}

// DeclareWebhookRetention removes the past renewals of the webhooks' leases after a day.
func DeclareWebhookRetention(db *ledger.DB) error {
	return webhookLeases.DeclareHistoryRetention(db, 24*time.Hour)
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
