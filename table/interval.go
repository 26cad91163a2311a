package table

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// interval selects the events of a log with commit timestamps in [since, until).
type interval struct{ since, until uint64 }

// getInterval returns nil if q does not restrict the time.
func (q Query) getInterval() *interval {
	switch {
	case !q.Until.IsZero():
		return &interval{roundUpTime(q.Since), roundUpTime(q.Until)}
	case !q.Since.IsZero():
		return &interval{roundUpTime(q.Since), head.MaxTimestamp + 1}
	}
	return nil
}

// getQueryLayout returns the layout of c with, in a log, the interval of query.
func (c *collection[K, V]) getQueryLayout(query Query) layout {
	l := c.layout
	if c.suffixSize > 0 {
		l.interval = query.getInterval()
	}
	return l
}

// roundUpTime returns the lowest timestamp that is not before instant.
func roundUpTime(instant time.Time) uint64 {
	switch {
	case instant.Before(time.UnixMicro(0)):
		return 0
	case instant.After(time.UnixMicro(head.MaxTimestamp)):
		return head.MaxTimestamp + 1
	}
	return uint64(instant.Add(time.Microsecond - 1).UnixMicro())
}

// getKeys returns the keys of i in the stream whose events have prefix.
func (i *interval) getKeys(prefix string) keyrange.Range {
	return keyrange.Range{Start: head.GetAppendKey(prefix, i.since, tree.TransactionID{}, 0), End: head.GetAppendKey(prefix, i.until, tree.TransactionID{}, 0)}
}

// getEvents returns the first scan.Limit events of i in scan, which has only keys of one log.
// It takes two seeks per stream: one finds the stream, and one reads its events.
func (i *interval) getEvents(ctx context.Context, source engine.Source, scan read.Scan) ([]tree.Entry, error) {
	return walkPrefixes(ctx, source, scan, func(key string) (string, keyrange.Range) {
		prefix := key[:len(key)-head.AppendSuffixSize]
		return prefix, i.getKeys(prefix)
	}, source.GetRange)
}
