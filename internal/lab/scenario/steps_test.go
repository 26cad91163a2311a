package scenario_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// absent is the value that the helpers report for a key without one.
const absent = "<absent>"

type closure = func(*ledger.Tx) error

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireErrorIs(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("err=%v, expected %v", err, expected)
	}
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s=%v, expected %v", name, actual, expected)
	}
}

func waitForChannel[T any](t *testing.T, name string, channel <-chan T) T {
	t.Helper()
	timer := time.NewTimer(waitTimeout)
	defer timer.Stop()
	select {
	case value := <-channel:
		return value
	case <-timer.C:
		t.Fatalf("no %s within %v", name, waitTimeout)
		panic("unreachable")
	}
}

func (c *cluster) waitForMatch(rule *scenario.Rule) {
	c.t.Helper()
	waitForChannel(c.t, "matching request", rule.GetMatched())
}

// putValues returns a closure that writes pairs of the form key=value.
func putValues(pairs ...string) closure {
	return func(tx *ledger.Tx) error {
		for _, pair := range pairs {
			key, value, _ := strings.Cut(pair, "=")
			if value == absent {
				tx.DeleteValue(key)
			} else {
				tx.PutValue(key, []byte(value))
			}
		}
		return nil
	}
}

// incrementValues returns a closure that adds 1 to each key, so that a double apply is visible.
func incrementValues(keys ...string) closure {
	return func(tx *ledger.Tx) error {
		for _, key := range keys {
			tx.AddValue(key, 1)
		}
		return nil
	}
}

func insertValue(key, value string) closure {
	return func(tx *ledger.Tx) error {
		tx.InsertValue(key, []byte(value))
		return nil
	}
}

func joinClosures(closures ...closure) closure {
	return func(tx *ledger.Tx) error {
		for _, run := range closures {
			if err := run(tx); err != nil {
				return err
			}
		}
		return nil
	}
}

// copyValue returns a closure that reads source and writes its value to each destination.
// It uses a range read, which unlike a point read does not wait for a pending writer.
func copyValue(source string, destinations ...string) closure {
	return func(tx *ledger.Tx) error {
		value := absent
		entries, err := tx.GetRange(ledger.Query{Start: source, End: source + "\x00"})
		if len(entries) > 0 {
			value = string(entries[0].Value)
		}
		for _, destination := range destinations {
			tx.PutValue(destination, []byte(value))
		}
		return err
	}
}

func formatValue(value []byte, err error) (string, error) {
	if errors.Is(err, ledger.ErrNotFound) {
		return absent, nil
	}
	return string(value), err
}

func readValue(reader ledger.Reader, key string) (string, error) {
	return formatValue(reader.GetValue(key))
}

// formatEntries returns entries as space-separated key=value pairs.
func formatEntries(entries []ledger.Entry) string {
	pairs := make([]string, len(entries))
	for index, entry := range entries {
		if pairs[index] = entry.Key + "=" + absent; entry.Exists {
			pairs[index] = entry.Key + "=" + string(entry.Value)
		}
	}
	return joinPairs(pairs)
}

func collectEntries(entries iter.Seq2[ledger.Entry, error]) (collected []ledger.Entry, err error) {
	for entry, err := range entries {
		if err != nil {
			return collected, err
		}
		collected = append(collected, entry)
	}
	return collected, nil
}

func formatKeys(format string, count int) []string {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = fmt.Sprintf(format, index)
	}
	return keys
}

// commitTransaction commits run and waits until its intents are resolved.
func (i *instance) commitTransaction(run closure, options ...ledger.TransactionOption) ledger.Commit {
	i.t.Helper()
	commit, err := i.RunTransaction(i.t.Context(), run, options...)
	requireNoError(i.t, err)
	time.Sleep(3 * scenario.RoundTrip)
	return commit
}

func (i *instance) commitValues(pairs ...string) ledger.Commit {
	i.t.Helper()
	return i.commitTransaction(putValues(pairs...))
}

// requireValues reads each pair of the form key=value by a point read.
func (i *instance) requireValues(pairs ...string) {
	i.t.Helper()
	for _, pair := range pairs {
		key, expected, _ := strings.Cut(pair, "=")
		value, err := formatValue(i.GetValue(i.t.Context(), key))
		requireNoError(i.t, err)
		requireEqual(i.t, key, value, expected)
	}
}

// requireValues checks pairs on a new instance, which has no cached state.
func (c *cluster) requireValues(pairs ...string) {
	c.t.Helper()
	c.openInstance().requireValues(pairs...)
}

func (i *instance) scanDatabase(options ...ledger.ReadOption) string {
	i.t.Helper()
	entries, err := collectEntries(i.ScanEntries(i.t.Context(), ledger.Query{}, options...))
	requireNoError(i.t, err)
	return formatEntries(entries)
}

// requireHistory checks the values of all versions of key, oldest first, on a new instance.
func (c *cluster) requireHistory(key string, expected ...string) {
	c.t.Helper()
	entries, err := collectEntries(c.openInstance().ScanHistory(c.t.Context(), key, ledger.HistoryQuery{}))
	requireNoError(c.t, err)
	values := make([]string, len(entries))
	for index, entry := range entries {
		_, values[index], _ = strings.Cut(formatEntries([]ledger.Entry{entry}), "=")
		if index > 0 && entry.Timestamp <= entries[index-1].Timestamp {
			c.t.Fatalf("key=%q: version %d has timestamp %d, expected above %d", key, index, entry.Timestamp, entries[index-1].Timestamp)
		}
	}
	if !slices.Equal(values, expected) {
		c.t.Fatalf("key=%q: history=%q, expected %q", key, values, expected)
	}
}

func (i *instance) listPage(query ledger.Query, cursor string) ledger.Page {
	i.t.Helper()
	page, err := i.ListPage(i.t.Context(), query, cursor)
	requireNoError(i.t, err)
	return page
}

// listRemainder returns the entries of first and of all pages that follow it.
func (i *instance) listRemainder(query ledger.Query, first ledger.Page) string {
	i.t.Helper()
	entries := first.Entries
	for page := first; page.Cursor != ""; entries = append(entries, page.Entries...) {
		page = i.listPage(query, page.Cursor)
	}
	return formatEntries(entries)
}

// call is a transaction that runs in its own goroutine.
type call struct {
	t      *testing.T
	cancel context.CancelFunc
	done   chan struct{}
	resume chan struct{}
	commit ledger.Commit
	err    error
	// runCount counts the runs of the closure. Read it after done.
	runCount int
}

func (i *instance) startTransaction(run closure, options ...ledger.TransactionOption) *call {
	ctx, cancel := context.WithTimeout(i.t.Context(), waitTimeout-time.Second)
	started := &call{t: i.t, cancel: cancel, done: make(chan struct{}), resume: make(chan struct{})}
	go func() {
		defer close(started.done)
		defer cancel()
		started.commit, started.err = i.RunTransaction(ctx, func(tx *ledger.Tx) error {
			started.runCount++
			return run(tx)
		}, options...)
	}()
	i.t.Cleanup(func() { <-started.done })
	return started
}

// pauseBeforeFlip starts a transaction and returns when its prewrites are confirmed.
func (i *instance) pauseBeforeFlip(run closure, options ...ledger.TransactionOption) *call {
	i.t.Helper()
	paused, resume := make(chan struct{}), make(chan struct{})
	i.beforeFlip <- func() {
		close(paused)
		select {
		case <-resume:
		case <-i.t.Context().Done():
		}
	}
	started := i.startTransaction(run, options...)
	started.resume = resume
	waitForChannel(i.t, "confirmed prewrites", paused)
	return started
}

// resumeFlip lets a paused call continue.
func (c *call) resumeFlip() *call {
	close(c.resume)
	return c
}

func (c *call) waitForResult() (ledger.Commit, error) {
	c.t.Helper()
	waitForChannel(c.t, "transaction result", c.done)
	return c.commit, c.err
}

func (c *call) requireCommit() ledger.Commit {
	c.t.Helper()
	commit, err := c.waitForResult()
	requireNoError(c.t, err)
	return commit
}

// cancelForToken ends a call whose flip is in flight, and returns its token.
func (c *call) cancelForToken() string {
	c.t.Helper()
	c.cancel()
	_, err := c.waitForResult()
	var unknown *ledger.UnknownOutcomeError
	if !errors.As(err, &unknown) || errors.Is(err, ledger.ErrRetryable) {
		c.t.Fatalf("err=%v, expected an UnknownOutcomeError that is not retryable", err)
	}
	return unknown.Token
}

// suspendFirstReply suspends the reply to the first matching request, and the later matching requests.
func (i *instance) suspendFirstReply(match scenario.Matcher) (first, later *scenario.Rule) {
	return i.SuspendReplies(scenario.MatchFirst(match)), i.SuspendRequests(match)
}

// suspendResolves drops the PUTs that follow the next one, which is a paused call's flip.
func (i *instance) suspendResolves() *scenario.Rule {
	var flipName string
	return i.SuspendRequests(func(request scenario.Request) bool {
		if flipName == "" && matchPut(request) {
			flipName = request.Name
		}
		return matchPut(request) && request.Name != flipName
	})
}

// commitWithoutResolving commits run on a new instance that dies before it resolves any intent.
func (c *cluster) commitWithoutResolving(run closure, options ...ledger.Option) ledger.Commit {
	c.t.Helper()
	writer := c.openInstance(options...)
	paused := writer.pauseBeforeFlip(run)
	writer.suspendResolves()
	commit := paused.resumeFlip().requireCommit()
	writer.killProcess()
	if c.countIntents() == 0 {
		c.t.Fatal("intentCount=0 after the flip, expected unresolved intents")
	}
	return commit
}

// runOnFirstRun returns a function that calls step the first time that it is called.
func runOnFirstRun(step func()) func() {
	isDone := false
	return func() {
		if !isDone {
			isDone = true
			step()
		}
	}
}

// measureRoundTrips returns the duration of step in round trips, rounded up.
func measureRoundTrips(step func()) int {
	startedAt := time.Now()
	step()
	return int((time.Since(startedAt) + scenario.RoundTrip - 1) / scenario.RoundTrip)
}

func startOnEach(instances []*instance, run closure, options ...ledger.TransactionOption) []*call {
	calls := make([]*call, len(instances))
	for index, i := range instances {
		calls[index] = i.startTransaction(run, options...)
	}
	return calls
}

func joinPairs(pairs []string) string { return strings.Join(pairs, " ") }
