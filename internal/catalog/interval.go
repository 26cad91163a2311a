package catalog

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// Interval selects the events of a log with commit timestamps in [since, until).
type Interval struct{ Since, Until uint64 }

// RoundUpTime returns the lowest timestamp that is not before instant.
func RoundUpTime(instant time.Time) uint64 {
	switch {
	case instant.Before(time.UnixMicro(0)):
		return 0
	case instant.After(time.UnixMicro(head.MaxTimestamp)):
		return head.MaxTimestamp + 1
	}
	return uint64(instant.Add(time.Microsecond - 1).UnixMicro())
}

// getKeys returns the keys of i in the stream whose events have prefix.
func (i *Interval) getKeys(prefix string) keyrange.Range {
	return keyrange.Range{Start: head.GetAppendKey(prefix, i.Since, tree.TransactionID{}, 0), End: head.GetAppendKey(prefix, i.Until, tree.TransactionID{}, 0)}
}

// getEvents returns the first scan.Limit events of i in scan, which has only keys of one log.
// It takes two seeks per stream: one finds the stream, and one reads its events.
func (i *Interval) getEvents(ctx context.Context, source engine.Source, scan read.Scan) ([]tree.Entry, error) {
	return walkPrefixes(ctx, source, scan, func(key string) (string, keyrange.Range) {
		prefix := key[:len(key)-head.AppendSuffixSize]
		return prefix, i.getKeys(prefix)
	}, source.GetRange)
}
