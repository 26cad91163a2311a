package bench

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
)

// eventChecker checks a listing of events, one entry at a time: order, content,
// and that no loaded event is missing.
type eventChecker struct {
	data      *dataset.Dataset
	org       int
	prefix    string
	series    dataset.Series
	isReverse bool
	// lastKey is empty before the first entry of a listing that starts at an end.
	lastKey       string
	lastTimestamp uint64
}

// newEventChecker returns a checker of the listing that follows the key after.
func newEventChecker(data *dataset.Dataset, org int, isReverse bool, after string) *eventChecker {
	c := &eventChecker{
		data: data, org: org, prefix: dataset.GetEventPrefix(org), series: data.GetEventSeries(org), isReverse: isReverse, lastKey: after,
	}
	if c.lastTimestamp = c.getKeyTimestamp(after); after == "" && isReverse {
		c.lastTimestamp = math.MaxUint64
	}
	return c
}

// getKeyTimestamp returns the 16 digits after the "@" in an event's key, or 0.
func (c *eventChecker) getKeyTimestamp(key string) uint64 {
	suffix, hasPrefix := strings.CutPrefix(key, c.prefix)
	if !hasPrefix || len(suffix) != ledger.AppendSuffixSize {
		return 0
	}
	timestamp, _ := strconv.ParseUint(suffix[1:17], 16, 64)
	return timestamp
}

func (c *eventChecker) checkNextTimestamp(timestamp uint64) error {
	if c.isReverse {
		return c.series.CheckNeighbors(timestamp, c.lastTimestamp)
	}
	return c.series.CheckNeighbors(c.lastTimestamp, timestamp)
}

func (c *eventChecker) checkEntry(entry ledger.Entry) (dataset.ID, error) {
	timestamp := uint64(entry.Timestamp)
	id, err := c.data.ParseEvent(entry.Value, c.org)
	switch {
	case err != nil:
	case entry.Key == c.lastKey || c.lastKey != "" && (entry.Key < c.lastKey) != c.isReverse:
		err = fmt.Errorf("it is listed after %q", c.lastKey)
	case c.getKeyTimestamp(entry.Key) != timestamp || timestamp <= c.series.Newest && id.Time != timestamp:
		err = fmt.Errorf("it has timestamp %d and ID %s", timestamp, id)
	default:
		err = c.checkNextTimestamp(timestamp)
	}
	if err != nil {
		return id, newWrongAnswerError("event %q: %w", entry.Key, err)
	}
	c.lastKey, c.lastTimestamp = entry.Key, timestamp
	return id, nil
}

// checkEnd returns an error if a loaded event follows the last entry.
func (c *eventChecker) checkEnd() error {
	if c.isReverse {
		return markWrongAnswer(c.checkNextTimestamp(0))
	}
	return markWrongAnswer(c.checkNextTimestamp(math.MaxUint64))
}

// eventPageOperation lists one page of events after the key After. With a
// Cursor, After is the last key of the page that returned it.
type eventPageOperation struct {
	Org, Limit    int
	IsReverse     bool
	After, Cursor string
	// IsCold lists through a database handle that was opened for this page.
	IsCold bool
}

func (o eventPageOperation) executeOperation(ctx context.Context, s *server, response *Response) (err error) {
	db := s.db
	if o.IsCold {
		startTime := time.Now()
		// Another meter keeps the GETs of the open apart from those of the page.
		if db, err = s.openDatabase(context.WithValue(ctx, getMeterKey{}, &getMeter{}), ledger.WithoutCombinerRole()); err != nil {
			return err
		}
		defer func() { go closeDatabase(ctx, db) }()
		response.SetupTime = time.Since(startTime)
	}
	query := ledger.Query{Prefix: dataset.GetEventPrefix(o.Org), Reverse: o.IsReverse, Limit: o.Limit}
	if o.Cursor == "" {
		query.After = o.After
	}
	page, err := s.data.SelectReads(db, query.Prefix).ListPage(ctx, query, o.Cursor)
	if err != nil {
		return err
	}
	checker := newEventChecker(s.data, o.Org, o.IsReverse, o.After)
	for index, entry := range page.Entries {
		id, err := checker.checkEntry(entry)
		if err != nil {
			return err
		}
		if index == 0 {
			response.Version = id
		}
		response.Timestamps = append(response.Timestamps, uint64(entry.Timestamp))
	}
	response.Key, response.Cursor = checker.lastKey, page.Cursor
	if len(page.Entries) > o.Limit || len(page.Entries) < o.Limit && page.Cursor != "" {
		return newWrongAnswerError("a page with Limit=%d has %d entries and cursor %q", o.Limit, len(page.Entries), page.Cursor)
	}
	if page.Cursor == "" {
		return checker.checkEnd()
	}
	return nil
}

// listNewestEvents lists the newest page of an org and, if nextPageName is set,
// the following one on another instance. Together they must contain the commits
// in log that were acknowledged before.
func (d *driver) listNewestEvents(ctx context.Context, a arrival, name, nextPageName string, page eventPageOperation, log *commitLog) {
	commits := log.getCommits()
	response := d.executeCall(ctx, a.newRead(name, page))
	if response.ErrorClass != "" {
		return
	}
	d.attempts.markRead(response.Version)
	timestamps, limit := response.Timestamps, page.Limit
	if nextPageName != "" && response.Cursor != "" {
		page.After, page.Cursor = response.Key, response.Cursor
		if next := d.executeCall(ctx, d.newFollowUp(a).newRead(nextPageName, page)); next.ErrorClass == "" {
			timestamps, limit = append(timestamps, next.Timestamps...), limit+page.Limit
		}
	}
	if err := checkCompleteness(timestamps, limit, commits, allChannels); err != nil {
		d.recorder.RecordViolation("%s of org=%d: %v", name, page.Org, err)
	}
}

// findEvents adds the events of org that this run appended, at most limit.
func (d *driver) findEvents(ctx context.Context, org, limit int, found *findings) error {
	checker := newEventChecker(d.data, org, true, "")
	for entry, err := range d.data.SelectReads(d.db, checker.prefix).ScanEntries(ctx, ledger.Query{Prefix: checker.prefix, Reverse: true, Limit: limit}) {
		if err != nil {
			return err
		}
		id, err := checker.checkEntry(entry)
		if err != nil || id.Time < d.epoch {
			return err
		}
		found.addPart(id, "event", uint64(entry.Timestamp))
	}
	return nil
}
