package removal

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/streams"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/transfer"
)

// The erasure of a range that starts inside a stream keeps the earlier events, and so their positions would stay valid. It therefore
// leaves a marker at the last erased event. Unlike a floor, a marker is never joined with another, and every kind of copy has it.

func newMarkerWrite(position string) head.Write {
	return head.Write{Operation: head.OperationExpire, Key: streams.GetMarkerKey(position)}
}

// maxSeekCount bounds the groups of ordinary keys that a deletion passes in search of the last event of a stream.
// Beyond it, the stream gets its marker only before the purge.
const maxSeekCount = 64

// listDeletionMarkers returns the markers of the transaction that deletes keys, the first part of an erased range.
func listDeletionMarkers(run *engine.Run, keys keyrange.Range) (markers []head.Write, _ error) {
	for _, rest := range streams.ListDividedStreams(keys.Start) {
		prefix := streams.GetPrefix(rest.End)
		rest = rest.IntersectRange(keys)
		for seekCount := 0; !rest.IsEmpty() && seekCount < maxSeekCount; seekCount++ {
			last, err := run.Transaction.GetRange(run.Context, read.Scan{Keys: rest, Reverse: true, Limit: 1, OmitsValues: true})
			if err != nil {
				return nil, err
			}
			if len(last) == 0 {
				break
			}
			if key := last[0].Key; streams.GetPrefix(key) == prefix && !streams.IsMarkerKey(key) {
				markers = append(markers, newMarkerWrite(key))
				break
			}
			rest.End = streams.GetEndOfLowerEvents(prefix, last[0].Key)
		}
	}
	return markers, nil
}

// renewMarkers precedes the purge of keys, which destroys all gaps there up to timestamp. It commits the last one of each divided stream again.
func (r Remover) renewMarkers(ctx context.Context, keys keyrange.Range, timestamp uint64) (err error) {
	for _, rest := range streams.ListDividedStreams(keys.Start) {
		err = errors.Join(err, r.getRemnantReader().VisitStreams(ctx, rest.IntersectRange(keys), timestamp, func(prefix string, summary *streams.Summary) error {
			if prefix != streams.GetPrefix(rest.End) || summary.Gap == "" {
				return nil
			}
			return r.RunTransaction(ctx, func(run *engine.Run) error {
				run.Transaction.RequireCommitAfter(timestamp)
				return transfer.WriteMarkers(run, newMarkerWrite(summary.Gap))
			})
		}))
	}
	return err
}
